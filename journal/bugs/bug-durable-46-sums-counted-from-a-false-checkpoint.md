# durable-46: a done job's lost sums are counted again from another run's checkpoints, for ever

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_deeds.py::test_lost_sums_are_not_counted_again_from_a_run_that_differed_for_ever`
- Found by: an independent tester of the fix of durable-29

**How it showed.** A node returned with early legs of a run that differed, and one chunk of sums was lost. Each minute the sums came out differently and were discarded, and the grid could not be read.

**Cause.** Recounts began from the false legs. Those were to be compared with the true ones only once no leg of any shard was missing.

**Fix.** They are compared as soon as the coordinator has the confirmed outcomes, by which it knows the true copies of each shard.

**Cost.** None.
