# One `send` gave a file and a directory the same path

An independent tester, a model, found this in entry 5 of its report on hooks. `send camera/log gps/log`, of a directory and a file, exited 0. The base
took one for the replacement of the other, and moved it to `versions/`.

`send` compared only whole paths. It now also fails a file whose path is an ancestor or a descendant of an earlier one of the same command, and suggests `--root`.
Two separate commands can still replace a file with a directory, which is intended.

Tests: `TestSendRefusesAFileAndADirectoryWithOnePath`, and the case `send_gives_file_and_directory_one_path`.
