# trace-02: a partial export of lost results says nothing, with `--where` or from Python

- Class: other promise
- State: fixed
- Test: `tests/system/test_departures.py::test_a_loss_beyond_repair_is_counted_and_what_survives_is_exported`
- Found by: an independent test

**How it showed.** A done job had lost its wind and one chunk. `export --partial --where` left out 100 of 400 matches, and printed nothing. `job.export(partial=True)` cut 100 trajectories, and gave no warning (P239, P178). `tidewright_complete` is 0 in such files, and nothing else tells. `scan --partial` warns.

**Cause.** `export_job` reports only the prefixes among the trajectories that it writes, and not those that the condition met. Its message lacks `warning: `, and the Python package drops every other message of a command that succeeds.

**Fix.** The condition's pass warns if it met prefixes, as `scan` does. Both messages are warnings, so Python passes them on.

**Cost.** None.
