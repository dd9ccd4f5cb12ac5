# `recover --approve new-key` left a key that the service could not read

A model suspected it from the code, and `TestNewKeyBelongsToTheOwnerOfTheNodeDirectory` confirmed it. The runbook's `chown -R` follows only the recovery of a stopped
node. At a running one, root wrote a key of mode 0600 and asked for a restart, which then had to fail.

`recover` now gives the key, the settings and the enrollment's pushes to the owner of the node directory. That user could plant links, so it changes only open files
inside the directory that have one name.
