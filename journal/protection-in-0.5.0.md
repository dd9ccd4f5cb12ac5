# Two doubts about protection in release 0.5.0

## A holder outside the forecast delays protection

A node that knows over 192 others [models only a neighbourhood](simulating-500-stations.md#on-one-core). A plan counts each file's holders within that model. At the file's turn,
`takeProposal` compares that with the holders in the ledger, and takes a difference for a simultaneous contact that has just sent the file. A holder outside the model makes the
difference permanent. The station then skips every copy of the class `ClassGain`, protecting shares included, until the file is 60 hours old and the class `ClassAged` sends it.

In `TestHolderOutsideTheForecastDelaysNoProtection`, relays call hourly and a relay of another route has a copy. The file is protected after 2 hours, and after 60 once the station
knows 200 unrelated relays. The test is expected to fail. The status stays right, because it lists the file as unprotected, and an exposed file still gets its first copy.
