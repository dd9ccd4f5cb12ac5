# An open row made a restored base move a user's file

`uplink/restored_base_replaces_foreign_files` failed in 3 of 12 runs after the [import](../restore-by-import.md). Its first version is offered before the station hears of the takeover, so it becomes an open row, and arrives
together with the second. If the second was decided first, the open row made any unknown file at the path a possible forgotten delivery, and the user's file went to `versions/`. My first guess was a contact that ended before
the import, but the order of the two decisions was the only difference between good and bad runs.

A row has its hash, so the base now compares the file with the open rows too, and a file that matches none stays. A base with a hook keeps the old rule, because the earlier base's hook may have left a stub that no row describes.
