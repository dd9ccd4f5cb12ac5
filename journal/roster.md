# Listing a relay that has never called

Enrollment is offline, so the base learned of a relay at its first contact. A relay that was dead on arrival appeared nowhere.

| Option | Why not |
| --- | --- |
| `status` reads the fleet directory | The page and the metrics would still lack the relay, and the fleet key would have to stay at the base. |
| `init node` calls the running base | It usually does not run yet. |
| **A file of certificates in each node directory** | Chosen. A node adds them to its ledger, so gossip does the rest, also through released relays. |

`init node` also updates the base's copy if the base is where it was enrolled, or in `COURIER_NODE_DIRECTORY`. If the base is on
another machine and the dead relay was enrolled last and alone, nothing can tell the base.

The roster has only first certificates. With the newest ones, preparing a replacement in the workshop would lock out the machine
that is still in the field with data.
