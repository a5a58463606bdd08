# lead-18: the grid of an unconfirmed run is served

- Class: wrong answer
- State: open
- Test: `tests/bugs/lead-18-an-unconfirmed-runs-grid-is-served.py`, expected to fail
- Found by: an independent test (lead)

**How it showed.** Row known-15. A done job's grid is exported with exit 0 from a run that was never confirmed, and differs from the one exported before.

Two nodes finish a job while etcd is out of reach, and stop. Two others trace it again, with the same records but other weights between
them, and it is done. (The physics breaks the rules for that; a scalar that changed unseen would do too.) The first two then return in
place of the others, unable to write to their deeds. In the control they can write, and the export is the confirmed one, or fails.

Promises: P146 (only the confirmed results are served), P238, P64.

**Cause.** Control::on_request (src/control/control.cpp) answers ask::Outcomes from any deed whose Stamp::is_for the digest, even a merely
`finished` one, and even if etcd has the true outcomes. Supervisor::digest leaves the sums out.

**Fix.** None yet. The plan is to always compare sums with the confirmed outcomes.
