# core-43: a reader's memory grows with the number of legs

- Class: other promise
- State: fixed, by keeping only the wanted records of each slice
- Test: `tests/system/test_memory.py::test_a_reader_of_very_many_legs_keeps_to_its_bound`
- Found by: an independent tester of the core

**How it showed.** With `tuning.leg_steps` set for 20,000 legs, reading one trajectory took 215 MiB, where 32 are stated. The answer was right.

**Cause.** A reader has at least one slice of every leg in hand, and a slice is 8 KiB whatever the number of legs.

**Fix.** If one slice of every leg would exceed 32 MiB, the reader checks each slice as before, and then keeps only the records of as many trajectories as fit.
The proof needs only each leg's two outcomes, so it is unchanged. Reading legs in windows would not have been enough: the records of one slice's trajectories can exceed the bound by themselves.

**Cost.** Such a job's slices may be fetched several times. The reader still keeps 120 bytes for each leg.
