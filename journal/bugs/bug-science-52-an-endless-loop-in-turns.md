# science-52: an endless loop that reads the field never times out

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_turns.py::test_an_endless_loop_of_reads_times_out`
- Found by: an independent review

**How it showed.** Several particles of a batch looped for ever over a read of the field. The job hung, whatever `step_seconds_max` was. No release had this.

**Cause.** A worker's owner takes any change of lane for progress, and in [turns](../steps-in-turns.md) the lane changes at each read.

**Fix.** Once a batch's step has taken 100 ms, no lane gives way.
