# The runbook's quota edit broke valid settings

An independent tester, a model, found it (entry 10 of its report on the operator's tools, case
`operator/runbook_quota_edit_breaks_config`). Its `sed` line made a file with a byte order mark, UTF-16 or another spelling of the
key invalid, and left an empty file unchanged. The restart then kept the station down.

The line assumed the file that `init node` writes. The block now converts the file to UTF-8, removes every spelling of the key,
and renames a complete new file into place, because the disk may be full. The case is its test, and `TestRunbook` runs the block
on a plain file.
