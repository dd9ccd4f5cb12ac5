# `config check` did not locate unquoted numbers

An independent tester, a model, found it (entry 17 of the report on ingest, case `ingest/config_check_unquoted_numbers`).
`settle_time = 60` gave an error without a line or a key, and a negative `min_free_space` passed.

The TOML decoder returns the error of `UnmarshalText` for a number without a position. The loader now finds the first line with
which the document gives the same error. A negative `min_free_space` is refused by `config check` and in a push. It is
deliberately not in `Validate`, which would keep a station with that setting from starting after an upgrade.

Test: `cli.TestConfigCheckLocatesUnquotedNumbers`.
