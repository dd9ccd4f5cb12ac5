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

## Why the simulation missed it

Four things must coincide on one node: a contact with a full relay, an open path to the base, a backward step during that contact, and a file that
is less than a minute old *after* the step and is ranked before one that does not fit. Nine in ten simulated contacts end as soon as they are done, most within a
second. I did not count how close random histories come. `TestScenarioClockStepsBackDuringTwoContacts` scripts the case, and hangs without the fix.

## Other uses of the time

I read every open-ended loop in `scheduler`, `contact` and `node`, and the comparisons with the present time. No other loop needs the time to advance, and contacts
use the monotonic clock. A requested or suspended split is dated again if its time is in the future.

Four timeouts start at a stored time, so they end late if that time came from a clock that was ahead: the silence of a dead station's claims, the
deadlock timeout of an active split, the wait for the base's quota, and the wait for an incomplete push. They are unchanged. Three of them compare the clocks of two
nodes, where an absolute difference would end them at once for every node whose clock is ahead.
