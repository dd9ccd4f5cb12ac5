# E7: a node died with the reader of its log

**Found by.** Entry 3 of the public report, by an independent tester (a model).

**How it showed.** The node ended by SIGPIPE at its next log line.

**Cause.** Go's default for a broken standard error.

**Fix.** `run` subscribes to SIGPIPE, so the write only fails.

**Cost.** None.

**Test.** `TestNodeSurvivesAClosedLogPipe`, test/cases/public/closed_log_pipe_kills_node.py.
