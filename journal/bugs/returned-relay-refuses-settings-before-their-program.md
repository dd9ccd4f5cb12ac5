# A returned relay refuses settings that precede their program

**Found by.** An independent tester (a model), with the case `upgrade/returned_relay_refuses_settings_before_their_program`.

**How it showed.** A relay that was marked lost returned, and refused pending settings for good because their hook was missing. The hook arrived afterwards.

**Cause.** The base settles a push without a lost relay, and replays it only once that relay is active and has reported. A pending push overtakes the replay.

**Open.** No fix was tried. A settlement names no recipients, so without a change of the protocol a node cannot tell whether to wait for a replay.

**Tests.** The case, which is expected to fail.
