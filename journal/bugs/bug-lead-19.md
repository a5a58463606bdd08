# lead-19: a job is done and verified with only another run's sums left

- Class: lost data
- State: open
- Test: `tests/bugs/lead-19-done-and-verified-with-another-runs-sums.py`, expected to fail
- Found by: an independent test (lead)

**How it showed.** Found beside row known-15. A job is `done`, the cluster healthy and `verify` content, though no living node has the job's grid.

As in lead-18, two nodes have a run that was never confirmed, with the same records and other sums. The two that hold the confirmed run
are lost. No disk fails. The other run's sums count as copies, so nothing is repaired or warned of, and every export of the grid fails.
In the control both runs have the same sums.

Promises: P3, P37 (`verify` exits 0 only if every piece is intact twice), P175, P238 (a lost leg is traced again).

**Cause.** Supervisor::take_stock (src/control/coordinator/supervisor.cpp) sets differs_ by digest(), which covers only the particles'
shards. needs_outcomes() is then false, so the chunks are never compared with the confirmed outcomes.

**Fix.** None yet. The plan is to always compare sums with the confirmed outcomes.
