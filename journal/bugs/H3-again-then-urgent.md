# H3: `send --again` followed by a higher priority left the path empty

A tester, a model, found this as entry 20 of the ingest report. The higher priority gives the file a further ID, without the flag of `--again`. That ID arrived
first and was dropped as a duplicate. The requested delivery then went to `versions/` as superseded, beside an empty path.

## Cause

The base counts a duplicate as a version, so that A, B, A keeps its order. It also let a duplicate supersede a requested delivery of the very same version.

## Fix

A duplicate has written nothing, so it no longer supersedes a requested copy of itself.

The report proposed that the new ID inherit the flag. Then both IDs are requested and the file is delivered twice, unless the second is marked as a reissue. But
the station takes any file with that mark for the answer to a later `request resend` of the first ID, which would then never be served. The rule at the
base has neither problem and needs no upgrade of the station.

## Cost

The file regains its path at the priority of the `--again`. To hurry it, pass both options together.

## Tests

`TestFileSentAgainTakesThePathAfterItsLaterDuplicate` fails without the fix. The case is `again_then_urgent_leaves_path_empty`.
