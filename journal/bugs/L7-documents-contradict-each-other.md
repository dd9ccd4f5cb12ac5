# The documents contradict each other (L7)

An independent reader, a model, listed the promises of release 0.3.0 and found 18 pairs of statements that disagree (X1 to X18
of that list). In nearly every pair, a summary in the help, the README or the runbook stated a rule without the exception that
the reference page gives. The summaries were written first, and the changes that added the exceptions updated only the reference.

Eleven pairs were about deliberate behavior, and the summary now agrees with it: the share of the link beside urgent files (X4),
who expires (X5), what an expiry keeps (X6), `wait` (X7), omitted versions (X8), a relay's clock (X10), upgrades that need a
visit (X13), `failed` (X14), patterns (X15), the end of a request (X16) and empty JSON fields (X17).

In the other seven the summary promised more than the product does: one delivery (X1), deltas (X2), room on relays (X3), clocks (X9),
blackouts (X11), the list of violations (X12) and stolen relays (X18). Those sentences now name or link their condition. That makes
the documents true, but it fixes nothing. The behavior belongs to the rows H7, D7, E8, H10 and I9, and what remains of them is in the
README's known issues.

No test can compare two sentences. `TestEveryRelativeLinkResolves` checks the links that replace the repeated statements.
