# The smallest contact timeout ended idle contacts

**Found by.** An independent tester (a model), with test/cases/links/minimum_contact_timeout_ends_idle_contacts.py.

**How it showed.** A relay with `contact_timeout = "1s"` ended every idle contact with a station that had the default.

**Cause.** A node derives its heartbeat interval from its own timeout, up to 1 s, and does not know the peer's.

**Fix.** A read waits at least 2 s, twice the longest heartbeat interval. More frequent heartbeats would not have helped against released peers, and would
have taken more of a slow link.

**Cost.** A timeout below 2 s notices a dead link up to 1 s later.

**Tests.** `TestMinimumTimeoutOutlastsTheHeartbeatIntervalOfAnyPeer`, and the case.
