# E2: one bad sector on a USB disk blocked a file on every trip

**Found by.** An independent tester (a model): entry 10 of the custody report and entry 3 of the answers report.

**Symptom.** The disk kept claiming the piece, so the station never replaced it.

**Cause.** A piece is withdrawn after 30 s of failures in one process, and `disk sync` exited sooner.

**Fix.** The relay warns `pieces_unreadable` while a piece is undecided, and `disk sync` waits for the decision.

**Cost.** Such a sync takes about 30 s longer for each bad piece in a file. It fails after a fault of 2 minutes.

**Tests.** test/cases/custody/usb_disk_bad_sector_blocks_file_forever.py;
test/cases/answers/disk_sync_never_withdraws_unreadable_piece.py. There is no Go test.
