# sixth-08: a sound physics with a `std::optional` in its State may fail an assert in `record`

- Class: other promise
- State: open
- Test: `tests/bugs/sixth-08-a-sound-physics-with-an-optional-fails-in-record.py`, expected to fail
- Found by: an independent test (sixth)

**How it showed.** A sound C++ physics has a std::optional in its State, keeps its cell there, and asserts in `record` that the particle is in that cell.
That holds for every particle that ever exists, and 0.11.0 traces it. Now the job fails: "the physics' record() aborted".
The control has a plain double for the optional.

Promises: P12, P77 (only bad physics fails), P310. A regression, by the fix of lead-11.

**Cause.** src/physics/calls/runner.cpp, same_record() calls `record` on a particle that never was: the State from after the step, with
the position from before it. It forgives an exception, but an assert or a trapped index ends the worker, and so the job.

**Fix.** None yet. The plan is to record only particles as a step left them.
