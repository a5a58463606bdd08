# core-43: a reader's memory grows with the number of legs

- Class: other promise
- State: open
- Test: `tests/system/test_memory.py::test_a_reader_of_very_many_legs_keeps_to_its_bound` (expected to fail)
- Found by: an independent tester of the core

**How it showed.** With `tuning.leg_steps` set for 20,000 legs, reading one trajectory took 215 MiB, where 32 are stated. The answer was right.

**Cause.** A reader has at least one slice of every leg in hand, and a slice is 8 KiB whatever the number of legs.

**Fix.** None yet. Smaller slices would be a new format of chunks. To drop each leg's bytes as it is proven would change the code that checks every read, for a cost that only such tuning meets.

**Cost.** About 11 KiB for each leg.
