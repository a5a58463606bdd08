# air-05: the third job of a chain forgot what had left the first

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_air.py`, `test_every_job_of_a_chain_knows_what_is_outside`, `test_what_left_a_narrower_wind_may_be_anywhere_in_the_next`
- Found by: an independent test of 0.16.0

**How it showed.** Cells beyond the wind were NaN in the second job's map, and 0 in the third's.

**Cause.** A particle that had left is `stopped` in the next job, and that job's note of it went no further.

**Fix.** A job hands its outsiders and its field's extent on, by its id or in the attribute `tidewright_handover`. If the next wind is wider, they may be anywhere in it.

**Cost.** One attribute in each export of trajectories.
