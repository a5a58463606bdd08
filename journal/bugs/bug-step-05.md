# step-05: large unsigned values are recorded negative

- Class: wrong answer
- State: open
- Test: `tests/bugs/step-05-unsigned-values-are-recorded-negative.py`, expected to fail
- Found by: an independent test (step)

**How it showed.** A C++ physics that records a uint64_t of 2^63 or more, or an enum over uint32_t of 2^31 or more, gets a negative number.

A tag from `random.bits()` is wrong for half of all particles, and the job is done. Broken: P58 and P268 (the job's
values; recorded variables keep their types). The control records the same enum as a plain uint32_t, and a smaller tag.

**Cause.** include/tidewright/physics.hpp, Recorder::operator(): both are cast to a signed type of their own width with no
check. std::is_unsigned_v is false for every enum.

**Fix.** None yet. The plan is to compile without the faulty passes, and check what the physics gives.
