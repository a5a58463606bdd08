# hunch-03: after an upgrade, `backup` left out seeds in silence

- Class: other promise
- State: fixed
- Test: `tests/system/test_backups_hold.py::test_an_earlier_versions_seeds_are_backed_up`
- Found by: an independent test

**How it showed.** A job of 0.13.0 was backed up without the seeds that the cluster had.

**Cause.** Only this version's jobs counted as having seeds.

**Fix.** They are copied and restored if all are there, and otherwise `backup` warns. A back-up of an earlier version's job is still whole without them, so those that 0.16.0 wrote stay valid.
