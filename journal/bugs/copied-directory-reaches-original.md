# Commands for a copied node directory reached the original

An independent tester (a model) found it, with the case `links/copied_directory_reaches_original_node`. `expire -d copy` gave up a file of the running original,
because the copied `api.json` had its port and token.

That file now names the daemon's directory. A client refuses if this is another directory with the same `api.json`. Comparing only paths would break containers and bind
mounts, and a stored inode number would fail on FUSE exFAT. A copy is still not noticed if the original was renamed while it ran, or is invisible to the client.

Test: `TestCopyOfANodeDirectoryReachesNoDaemon`.
