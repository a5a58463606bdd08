# step-04: a NaN in the State fails a sound job

- Class: other promise
- State: open
- Test: `tests/bugs/step-04-a-nan-in-the-state-fails-the-job.py`, expected to fail
- Found by: an independent test (step)

**How it showed.** A deterministic C++ physics that keeps a NaN in its State fails on a cluster as "not deterministic".

The State has a value that is NaN until it is known, and a mean that is 0 / 0 until then. Their sum is a NaN whose sign
depends on the order of the operands, which g++ chooses otherwise in `step_ahead` than in `step`. The physics never uses
that sign, and `reference` runs it. Broken: P2, P309. The control gives the same records without adding two NaNs.

**Cause.** src/physics/calls/runner.cpp, Runner::same_outcome(): it takes all NaNs as equal in positions, as Packer::write
does in records, but compares the State byte by byte.

**Fix.** None yet. The plan is to compile without the faulty passes, and check what the physics gives.
