# Journal

Each entry records one design decision: the problem, the options with their measurements, and the attempts that failed.
An entry describes the code of its time, so its names, paths and figures may have changed since. [The manual](../docs/design.md)
describes the present. An entry that a later one supersedes says so below its title. `grep -m1 '^# ' *.md` lists the subjects.

## Bugs

Each entry in [bugs](bugs) records who found a bug, its cause, its fix and its test. The reports are those of independent testers,
which are models.
