# guest-48: the search for a batch's fault keeps a thread from all other jobs

- Class: hang or crash
- State: fixed
- Test: `tests/unit/physics/guest_test.cpp`, `Guest.ABatchThatIsTooSlowDoesNotKeepATaskBeyondItsTime`
- Found by: an independent review

**How it showed.** A batch took longer than `step_seconds_max`, though none of its particles did. Its task then ignored its time, and took all the steps of a window.

**Cause.** After a batch has lost its worker, the task is taken again one particle at a time. That had no limit, so that it would surely come to the fault. If no particle was at fault, it went through the whole task.

**Fix.** After a batch that was too slow, or met a fill value, each visit of the search has 64 times the usual time. That is twice what it needs if each particle alone costs as much as a whole batch. After any other crash the search has no limit, since the job fails either way.

**Cost.** A physics whose batches are always too slow loses a worker, and `step_seconds_max`, in each of many more tasks. Raise that limit. The search for a crash may still keep its thread for a whole task, as its job ends. No bits change.

**Review.** At first the search for a crash was limited too. An independent tester found that it ran out of time if its new worker had a slow table to fill. The job then blamed another particle, and said that particles must not depend on each other. 0.7.0 named the right one, and so it is again (`Guest.ABatchsCrashIsTracedToItsParticleHoweverLongThatTakes`).
