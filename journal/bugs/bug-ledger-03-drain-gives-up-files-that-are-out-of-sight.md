# ledger-03: `drain` gave up files that were out of sight

- Class: lost data
- State: fixed
- Test: `tests/unit/control/vanished_files_test.cpp`, `VanishedFiles.HoldUpADrainWhileTheirJobLacksChunks`
- Found by: an independent test (ledger)

**How it showed.** A done job's only files were renamed away while their nodes were drained. `drain` exited 0.

**Cause.** A file that could not be read held up a drain, but one that had vanished was forgotten.

**Fix.** A node remembers a vanished file until it is back or its job is deleted, and treats it as unread. Since tail-01, it does so across a restart.

**Cost.** Such a node cannot be drained while that job lacks chunks. The message gives the remedies.
