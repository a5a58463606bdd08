# guest-44: steps that loop or crash after fill values keep a thread from all other jobs

- Class: hang or crash
- State: fixed
- Test: `tests/unit/physics/guest_test.cpp`, `Guest.StepsThatCrashOnFillValuesDoNotKeepATaskBeyondItsTime`
- Found by: an independent tester

**How it showed.** A C++ step iterated until a value from a sampled temperature settled, which a NaN never does. With 20,000 particles that beached, a small job beside it took no step in 150 s. A step that crashed on the NaN made its own job very slow, too.

**Cause.** Each forgiven step repeated the whole task, one particle at a time and with no time limit, until no particle was left to fail. Every step also searched the list of all those that had.

**Fix.** The particle that lost its worker is stepped alone, and delivered. The rest go on in smaller pieces while the task has time, and otherwise depart as they came. So each task ends one such particle at least, and then gives its thread back.

**Cost.** A step that takes batches loses two workers for each such particle, one to the batch and one to find the particle. It was one. An endless loop still takes 0.2 to 0.3 s for each, and other jobs wait that long for a turn.
