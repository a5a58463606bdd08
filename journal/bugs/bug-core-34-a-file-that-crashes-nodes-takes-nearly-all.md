# core-34: a file that crashes nodes can take nearly all of them

- Class: hang or crash
- State: fixed
- Test: `tests/unit/supply/supply_test.cpp`, `SupplyTest.AfterTwoReadersHaveDiedNoThirdIsAskedForAWhile`; `tests/system/test_crashes.py::test_it_fails_with_no_restart_and_spares_the_other_nodes`
- Found by: `make test`, in which the second of those failed once

**How it showed.** Eleven of twelve nodes died before the job was failed. In 96 runs of that case, on 0.5.0 and since, six left three nodes or fewer, most of them after the coordinator had been among the first to die.

**Cause.** When a reader died, its askers went at once to the next, and then read the file themselves. That is quicker than a dying node's word reaches the coordinator, let alone its successor.

**Fix.** A node that has lost two readers within 5 s asks nobody for that job for 3 s. It does so once in 30 s at most. In 64 runs, five nodes or more were then left. [Since 0.16.0](../the-cliff-under-churn.md) both must have been asked for the same part.

**Cost.** If two nodes die together while they are being asked for wind, a job on files stands still for up to 3 s more.

**Review.** An independent tester found that this does not help with a file of many slabs, which nearly all nodes open at once: of twelve, two or fewer were left, as before. [control.md](../../docs/control.md#a-job-that-crashes-nodes) states that limit. The job is failed, and the nodes can be started again.
