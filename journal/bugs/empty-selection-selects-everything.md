# An empty pattern made prune select every version

**Found by** an independent tester (a model). `prune --yes "$PATTERN"` or `--station "$NAME"` with an unset variable selected every superseded version.

**Cause.** A query does not distinguish an empty value from an absent one. `expire` already rejected an empty argument, but
`request` did so only if no other filter was given.

**Fix.** `prune` and `request` reject an empty `PATTERN` or `--station`. A script that passes one on purpose must omit it.

**Test.** `TestEmptySelectionIsRejected`.
