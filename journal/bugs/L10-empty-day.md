# L10: a day was called empty although its last file was delivered

A model saw it on the base's page: "no file was accepted" for the day of a file that closed at 23:59:58. A delivered file counts on the day of its acceptance,
which came after the settle time. The state was right, and the reason misled. It now reads "nothing is missing, and no file was accepted before midnight".
Only the wording changed: counting by modification time would need a scan of the whole history for each page. Test: `TestDayOfAFileThatClosedAtMidnightIsNotCalledEmpty`.
