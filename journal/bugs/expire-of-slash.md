# `expire /` selected every file

A model that reviewed the commands noticed this. A trailing slash is removed from a pattern, and the empty pattern matches everything, so `expire --yes "$UNSET/"`
gave up the whole backlog. `expire` already refused an empty argument for the same reason.

`expire`, `prune` and `request resend` now refuse a pattern that has only slashes, also after `./`. `files` still accepts it.

Cost: a script that meant every file must say `'*'`.

Test: `TestDestructiveCommandsRefuseAPatternWithoutAName`.
