# step-11: an endless Python loop holds the cluster

- Class: hang
- State: fixed
- Test: `tests/system/test_no_request_holds_a_node.py`, `test_a_long_walk_counts_by_its_hops` and `test_cancel_interrupts_a_loop_in_python`; `Program.ALoopEndsOnceItsJobHasStopped`
- Found by: an independent test (step)

**How it showed.** An endless loop round `diffusion` stayed `running`. After `cancel` it kept every thread.

**Cause.** Every call counted as ten operations, though a walk takes up to 256 hops. The interpreter never looked whether its job had stopped.

**Fix.** A walk counts 50 operations for each hop. That follows from its arguments, so time decides no result. Each turn of a loop looks at the job's stop token. A fixed high cost was rejected, since it would fail sound loops of short walks.

**Cost.** One particle's step may take about 3,900 walks of the greatest length. Dear steps that do end still hold up other jobs, which is stall-02.
