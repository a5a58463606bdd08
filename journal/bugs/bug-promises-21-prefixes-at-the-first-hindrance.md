# promises-21: `--partial` gives prefixes of a done job at the first hindrance

- Class: other promise
- State: fixed. No release had it
- Test: `system/test_departures.py`, `test_a_partial_export_waits_for_a_repair_that_is_hindered_for_a_moment`
- Found by: an independent review, with the promise check on 24 nodes, seed 111004

**How it showed.** Twelve nodes could open no file for six seconds. `scan --partial` of a done job exited 0 after three, with a warning that it had seen only prefixes. Nothing was lost, and the job was `done` again seven seconds later.
The manual says that it waits for up to a minute while a repair may still succeed. `export --partial` did the same in 0.10.0. Both gave true prefixes, and called them so.

**Cause.** The coordinator called a job beyond repair as soon as chunks were missing and anything held up their tracing. A fault that hides copies often does both.

**Fix.** The chunks must also have been missing for a minute.

**Cost.** In the first minute after a real loss, or after a change of coordinator, `--partial` waits for the rest of that minute.

**A second reading** found the fix sound: it can only delay `--partial`. The minute is the job's, and not the hindrance's. So a repair that has run for over a minute is still given up at its first hindrance, with true prefixes that say so.
