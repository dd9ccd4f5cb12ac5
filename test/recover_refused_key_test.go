package test

import "testing"

func TestRecoverWithoutTheFleetIsUnfinishedAfterARelayRefusesTheKey(t *testing.T) {
	t.Parallel()
	p := startProcedure(t)
	makeRoundTrip(p.relay, p.station, p.base)
	p.base.MustRun("revoke", p.station.Name, "--fleet", p.fleet.Directory, "--keep-known-files")
	p.relay.Visit(p.base)
	p.station.Run("connect", p.relay.Address)
	p.runRecover(p.station, 1, "(?s)refused this node.*with --fleet")
}
