# Data pieces as ranges of the file

**Problem.** One 2 GB file was only 1.6 times as fast as rsync. Piece i was block i of every 4 MiB stripe of the file,
so the base could not start its SHA-256 before the last piece.
