# guest-03: `tw.trace` fails a sound physics on a machine with many cores

- Class: hang or crash
- State: fixed
- Test: `tests/unit/physics/bits_test.cpp::Reference.LosesNothingWithTheWorkersOfThreadsThatHaveEnded`, `tests/system/test_workers.py::test_threads_take_turns_with_the_workers_that_they_can_have`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** `reference --threads 64` on an ensemble exited 1, with "the physics' worker keeps being killed".

**Cause.** Workers end with the thread that started them, and `reference` has new threads for each cohort. The pool counted each dead worker
as a loss, and gave up at 20.

**Fix.** Only the loss of a fresh worker counts. If no worker can be started, for want of processes or descriptors, a thread waits for one
of those that there are.

**Cost.** None.
