# `demo` left its nodes on disk after a hangup or a closed pipe

An independent tester, a model, found it (entry 15 of its report on the operator's tools, case `operator/demo_leaves_directory`).
SIGHUP and SIGPIPE killed the process before its cleanup.

`demo` now cancels itself on SIGHUP, unless that is ignored, and when a write to its output fails. It does not cancel on SIGPIPE,
which a closed socket raises too. `main` is unchanged, because `run` must survive SIGHUP. The case is the only test.
