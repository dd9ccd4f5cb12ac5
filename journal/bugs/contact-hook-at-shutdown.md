# A shutdown killed the last run of the contact hook

An independent tester (a model) used a hook that takes 3 s of its documented 10 s (the clients report). At a shutdown the lamp kept showing `done`, because the last run, with
`no-contact`, had a separate timeout of 2 s. That run now has the hook's usual timeout. A hanging hook delays a shutdown by 10 s, which is within the 20 s of the packaged unit.

Tests: `TestSlowContactHookReportsTheShutdown`, `test/cases/clients/shutdown_kills_contact_hook.py`.
