# A clock step froze a station

## Problem

In trial 1606 on real processes at 91995f0, `courier files` at a station did not return for 3 minutes. The daemon still completed TLS
handshakes, but logged nothing more and ended no contact. The trial killed it without a goroutine dump, so the cause below is inferred from
the log and reproduced in a test. It was not observed in that process. In trial 1607 a relay froze just after it took the time from a station that was behind.

## Wrong guesses

- "The new deferred expiries invert the order of the store's and the node's locks." In a scratch copy I replaced the mutexes by ones that record
  which is taken under which, and ran 12 simulated histories. That found no cycle between those locks. It found two elsewhere, which are
  harmless: the base's journal compaction, which outer locks serialize, and a repeated read lock while a history is loaded.
- "The forecast iterates over the ten years of the step." Its history is limited to one year.

## Cause

The trial's history had the answer: the station's clock had stepped back by ten years, 0.14 s before its last log line, during contacts with
the base and with relays.

A stale plan is renewed once it is older than `1 + (now - startedAt)/2` seconds. After the step that limit was negative, so every call of
`Next` planned again. A new file that was left to the link to the base made each plan stale, and a file that did not fit the relay was
proposed and withheld in each. `Contact.takeProposal` therefore never returned, and it held the node's lock. Release 0.2.0 has the same
expression. The limit is now at least one second. `TestPlanningEndsAfterTheClockStepsBackDuringAContact` did not end before that change.
