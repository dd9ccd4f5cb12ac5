# Pushes that blocked a node, overtook others, or were wrongly `applied`

An independent tester (a model) found these, in entries 1, 5, 8, 9 and 10 of its report on pushes. Their tests are in `internal/push/enrollment_order_test.go`.

**A hung share stopped all delivery.** The check of pushed settings called `stat` on every watched directory, inside the contact's commit and without a
timeout. It now has 20 s, after which the push is refused. An `unwatch` of that share passes, because only the resulting settings are checked. Each such
push leaves one thread blocked until the share answers.

**After a blackout of 15 days, settings overtook their program.** The 14 days for which an incomplete push blocks later ones counted from its creation.
They now count from when it first holds up a complete push. Counting from the first news of it would fail for a node that heard of both pushes just before the
blackout. A push that never arrives thus delays the next one by the full 14 days, unless it is expired.

**Files after a binary held nothing back.** No hook runs during a binary's trial, but the loop counted each skipped pass as a complete attempt. This was a gap in
the fix of [K1](K1-push-overtakes-hook.md). It now counts nothing during such a trial.

**A file that could not be renamed into the inbox blocked all later pushes.** A rename across mounts now fails the push at once. Other errors, such as a
missing permission, may be repaired, so they block until the push is expired.

**An upgrade was `applied` at a node without a hook.** Only a trial stage required a binary. A daemon without an inbox hook now fails any push that has the
binary of its platform. A hook that takes no binary still counts as success in the last stage, since it may install it in its own way.
