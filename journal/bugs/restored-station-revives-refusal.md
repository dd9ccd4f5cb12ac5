# A restored station revives the refusal of a delivered file (open)

An independent tester, a model, found this in entry 7 of the report on its record of requests. The table of refused sends comes back with a backup, and the restored history
lacks the later delivery. Both ends list the file as `refused` until `send` is repeated.

The base could hide a refusal whose path, size and time equal those of a delivery. I rejected that: a camera without a clock reuses all three, and the day of a file that
really was refused would become complete. A safe fix needs the time of the refusal in the station's report, and a way to tell the station. Neither was built.

Test: the case `restored_station_revives_refusal`.
