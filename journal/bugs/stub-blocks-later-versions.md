# A hook's stub kept every later version from its path

A tester, a model, found this as entry 4 of its report on hooks (`test/cases/uplink/stub_of_hook_blocks_later_versions.py`). The documents let a hook leave a stub or a link. The next version then went to `versions/`
with `path_conflict` and was uploaded as not current, so the archive kept the first version at the real path. `verify --ignore-missing` and `recover` called the stub damaged.

The base accepted the stub after the run and kept no record of it, so it later looked like a user's edit.

The base now records such files in the set `stubbed`. A new version displaces the stub to `versions/`, under the name of its own version, and `verify` reports it as missing, like a moved file. I stored no fingerprint
of the stub, because a storage manager may rewrite it at any time. So a user's edit of a stub also moves to `versions/`, where `prune` keeps it, and damage to a recalled file shows as missing.

Each stub costs four fsyncs, and its path is absent for a moment during the replacement. Stubs from before this fix still conflict.

`TestNewVersionReplacesTheStubOfItsHook` fails without the fix.
