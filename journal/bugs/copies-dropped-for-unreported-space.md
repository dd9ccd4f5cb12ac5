# A station on Btrfs drops all of its second copies

An independent tester, a model, found this with `btrfs_station_drops_all_second_copies`. One new file needed the room of one
copy. The station dropped all 20, and then refused the file.

It dropped copies until `statfs` showed the space. Btrfs shows the space of a deleted file only after its next commit, up to 30 s
later. The tester saw the same in some runs on XFS, and any file system keeps a file that a resend still has open.

The station now adds the payloads of the spool files that it has removed to the measured free space, less every increase that
it has seen since, for at most a minute. I considered `syncfs` after each drop and did not try it, because it does nothing for
an open file. Stopping the loop by arithmetic alone would have let maintenance drop the same amount again every second.
One lock also keeps maintenance and an acceptance from dropping copies for the same shortage.

I had accepted as a cost that writes can hide the increase, so that the space counts twice. A second tester showed that this adds up: 40 sends ended 53 MB below
`min_free_space` (`btrfs_station_fills_min_free_space`). A file may now rely on unreported space only while the reported space is above the reserve.
Cost: a full station on Btrfs refuses further files until the next commit, and one file can reach into the reserve.

The same tester found three smaller mistakes in this accounting:

- A copy counted with its payload only, although its spool file has two more pages. Copies of tiny files filled the disk, and
  the station concluded that dropping them would not help (`small_second_copies_block_empty_station`).
- A refused file claimed space only if it could fit without dropping copies, so smaller files starved it
  (`second_copies_starve_large_refused_file`).
- A bulk file above the bulk limit fits only an empty station. Its claim held back the other bulk files but not the normal ones,
  so it lasted for ever (`large_bulk_file_blocks_all_bulk_files`). It now claims nothing while such files are pending, and
  itself stays refused until the station is empty.

My first mock of the delay kept the minimum of all measurements, which also hid later writes, so the test expected the wrong count.

Tests: `copy_space_test.go` in `internal/station/store`, and the cases named above.
