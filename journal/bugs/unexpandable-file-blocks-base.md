# A file that the base could not expand blocked files that fit

**Found by** an independent tester (a model), with the case `unexpandable_file_blocks_base`.

**How it showed.** A text file of 40 MB, compressed to 20 MB, reached a base with 30 MB. An urgent file of 10 MB then never arrived.

**Cause.** Admission knows only the size of a payload. The expansion failed, which left the file postponed, and admission evicts only held and incomplete files.

**Fix.** The store reports such a file as held, so admission evicts it for any other. My first plan stopped there. But an evicted file is forgotten, so two such files would have evicted each other for as long as a contact lasts.
The evicted file therefore stays held without its blocks until the disk has room for its content. The base takes its pieces before that only while half of its quota stays free.

**Cost.** The evicted payload travels again, and once more after each restart of the base.

**Tests.** `TestAdmissionCanEvictAFileWithoutRoomToExpand` fails without the fix.
