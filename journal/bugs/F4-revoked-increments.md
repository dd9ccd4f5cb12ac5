# F4: a valid version waited for revoked increments

**Found by.** Entry 3 and entry 4 of the upgrade report, by an independent tester (a model).

**How it showed.** A version within the cut-off, or under the new key, stayed at `awaits_content`.

**Cause.** A cut-off has only the parts that the node has heard of, and every node refused the others.

**Fix.** Parts of a revoked key always travel. The base, which alone can read them, applies an increment beyond the cut-off only
if a valid staged delta needs it, and delivers a replacement only if its version is valid.

**Cost.** A stolen station's parts take space on relays and in staging until an expiry.

**Test.** `TestOnlyTheIncrementsOfAValidVersionPassTheCutOff`, test/cases/upgrade/cut_off_omits_increments_of_valid_file.py and
new_key_delta_needs_revoked_increment.py.

**Rejected or wrong.** A cut-off that includes all parts would expose a thief's increments in growing/.
