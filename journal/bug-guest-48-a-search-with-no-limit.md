# guest-48: the search for a batch's fault keeps a thread from all other jobs

- Class: hang or crash
- State: fixed
- Test: `tests/unit/physics/guest_test.cpp`, `Guest.ABatchThatIsTooSlowDoesNotKeepATaskBeyondItsTime`
- Found by: an independent review

**How it showed.** A batch took longer than `step_seconds_max`, though none of its particles did. Its task then ignored its time, and took all the steps of a window.

**Cause.** After a batch has lost its worker, the task is taken again one particle at a time. That had no limit, so that it would surely come to the fault. If no particle was at fault, it went through the whole task.

**Fix.** Each visit of the search has 64 times the usual time. That is twice what it needs if each particle alone costs as much as a whole batch.

**Cost.** A physics whose batches are always too slow loses a worker, and `step_seconds_max`, in each of many more tasks. Raise that limit. If a machine stalls in the search, a crash may be blamed on the batch and not on its particle. No bits change.
