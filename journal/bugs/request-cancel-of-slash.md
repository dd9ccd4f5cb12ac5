# `request cancel /` cancelled every request

**Found by** an independent tester (a model), who tried the fix of [`expire /`](expire-of-slash.md) on the other commands. `request expedite --standing /` likewise made every file urgent.

**Cause.** The check was part of `preferLiteralPattern`, which only the commands that delete or repeat files call.

**Fix.** Every action of `request` but `list` makes the check.

**Cost.** A standing pattern `/` that an earlier release stored can be cancelled only by `'*'` or by its `--station`.

**Test.** `TestRequestChangesRefuseAPatternWithoutAName`.
