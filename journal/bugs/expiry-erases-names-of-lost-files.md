# The expiry of lost files erased their names

**Found by.** An independent tester (a model), with the case `recover_expiry_erases_names_of_lost_files`.

**How it showed.** `recover --approve expire` at a station referred to the base for the names. Once the expiry arrived, the base listed none.

**Cause.** Every node drops a catalogue record whose files are settled. A station names its expired files in its exceptions, which a new store cannot do.

**Fix.** The base keeps the obsolete catalogue records that name an expired file, and `files` lists those from before a restore. They follow the other records in a snapshot of the gossip archive, whose format is unchanged.

**Not chosen.** Requests do not select these files by name, because the station could not answer for their IDs.

**Cost.** Up to 1,000 records or 4 MiB per station at the base.

**Left.** A version that the lost store had begun to replace is not listed, and neither is a file of a station that runs from a disk image without knowing it.

**Tests.** `TestBaseNamesTheExpiredFilesOfALostStore` and `TestSnapshotKeepsTheCatalogueOfExpiredFiles`.
