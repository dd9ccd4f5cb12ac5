# `expire` of an exact path also expires another file

An independent tester, a model, found this with the case `clients/expire_of_exact_path_expires_other_file`.
`expire --yes 'camera/frame[1].jpg'` also expired `camera/frame1.jpg`.

A pattern matches both literally and as a glob, which suits a listing. `prune` and `request resend` had the same mistake, and would
delete or repeat the other file. These three now look for a known file or directory with exactly that name, in any state, and
then select only that. The commands that only read or expedite keep both readings.

Cost: one more search for a pattern with special characters.

Tests: that case, and `TestExactNameIsNotReadAsAGlob`.
