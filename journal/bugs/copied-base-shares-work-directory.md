# A copy of a base shared the work directory of its running original

An independent tester, a model, found it (entry 11 of its report on the operator's tools, case
`operator/copied_base_shares_work_directory`). A backup that was started beside the running base opened the same journal and
delivery log, and both delivered one file.

Only the node directory was locked. The daemon and `recover` now also lock `staging/` and `delivery-log/`, before the lineage is
written. They lock the directories themselves. A lock file would need space on a full disk, and one that root creates in `recover`
would lock out the node's user. The lock does not reach another computer that mounts the same disk; there the copy at least counts
as restored.

Test: `daemon.TestCopyOfABaseRefusesTheWorkDirectoryInUse`.
