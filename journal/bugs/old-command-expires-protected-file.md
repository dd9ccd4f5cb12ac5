# After a pushed upgrade, the old `recover` expired a protected file

An independent tester (a model) found it, in entry 2 of its report on pushes. A push upgrades only `courier run`, so the operator's `courier recover` was still
release 0.3.0, with [D1](D1-recover-expires-protected-files.md). The new daemon obeyed it, and the relays deleted the last copies.

The installed command cannot be changed, and root must not execute a binary that the node's user can write, so the daemon has to refuse. New commands send
a header, and a station expires a lost file only for a request that has it. The old `recover` and the old `expire` send the same request, so both are refused for such
files, with the path of the new command. The other commands of 0.3.0, such as `backup`, keep their faults until the package is installed; docs/push.md now says so.

Test: `TestCommandOfAnEarlierReleaseExpiresNoLostFile`.
