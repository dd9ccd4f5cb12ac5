# The checks misjudged correct histories

At be9eec7, `history_check.py` failed 13 of 36 runs, and 2 of 8 long trials failed. Most were faults of the product, and have their own entries.
These were not:

- `repeat-keeps-id` expected the same ID for a file that had been displaced by a directory of its name, or the reverse. That was
  [H1](H1-displaced-file-returns.md): the file needs a new ID to regain its path. The rule now exempts a repeat after a `send` of an ancestor or a descendant.
- `id-written-once` compared inode numbers between hook runs. After a kill, the base repeats the run of a deleting hook with its own copy
  ([B4](B4-forgotten-uploads.md)). The rule now ignores a run on that copy.
- In long trial 2805, a request selected the delivered predecessor of a refused version. The check allows that repeat only for versions that
  its uplink has seen, and the uplink polled 0.5 s later. The trial now polls first.
- The rule that the newest setting wins compared values, which a restored fleet directory repeats. A wide `lost-push` had hidden that. Once it was
  narrowed, `TestScenarioRestoredBaseReusesPushNumbers` failed although every node had the last setting. The rule now compares the order of the pushes.
- Long trial 2801, and seed 2 once, ended with an increment of a lost store on the relays and the base. In seed 2, a destroyed USB disk had last reported all
  three of its pieces, and nobody had marked that disk lost. The station [waits for every relay in service](D8-deltas-given-up.md), and the runbook asks for the mark.
  The trial's operator now sets it at the final cleanup, after every delivery has been required without it. I read only the end state of 2801.

One report stays unexempted. In seed 91010 a station whose disk refused every write listed a file as `delivered`, was killed, and listed it as
`protected` until the next relay repeated the ack. Both answers were true and the station still had the file. The emulated full disk also refuses
overwrites, so the [reserve](station-kill-on-full-disk-loses-ack.md) could not record the ack.
