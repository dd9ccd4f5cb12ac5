# `config check` and `recover` accepted a base that cannot start

An independent tester, a model, found it (entry 14 of its report on the operator's tools, case
`operator/recover_accepts_layout_that_cannot_start`). With a disk mounted at the output directory, both exited 0, and `run` failed
with "different mounts".

The dry run's overlay answered the rename probe itself, and `config check` only looked for the output directory. Both now apply
the store's own checks to the real file system. `recover` does so before the dry run, because it answers any error of that with
the step `replace-store`, which is no remedy for a setting.

Test: `cli.TestLayoutThatCannotStartIsRefused`.
