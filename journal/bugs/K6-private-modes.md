# K6: pushes made private files readable

**Found by.** Entry 22 of the upgrade report, by an independent tester (a model).

**How it showed.** A pushed key and a courier.toml of mode 0600 ended as 0644.

**Cause.** The archive kept only the executable bit, and each rewrite of courier.toml used a constant mode, also in `init node`.

**Fix.** A file that is not world-readable at the base is private at the recipient. A rewrite keeps the mode of courier.toml, and
first removes a stale temporary file, which would keep its own.

**Cost.** Other users at the recipient cannot read a file that was pushed with mode 0600 or 0640.

**Test.** `TestPushesKeepPrivateFilesPrivate`, test/cases/upgrade/push_makes_private_files_world_readable.py.

**Rejected or wrong.** Making every pushed file private would break instruments that read the inbox as another user.
