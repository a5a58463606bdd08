# Restless nodes

**The problem.** A dead node was handled well, but one that kept restarting could stop repairs, drains and jobs for good (stall-03, 09 and 10). Each wait had its own timer, and each restart reset it.

**The choice.** The coordinator keeps a record of losses for each address (`Steadiness`). A node is *restless* once it has been lost three times, each within two minutes of the last, and until it has been calm for two minutes.
Nothing waits for it, and repairs get no grace meanwhile. Its copies still count, and are read. Three losses, so that a rolling restart, even done twice, costs no repair.

A repair may take longer than any fixed time, so homes have a second test, of two losses since the job began.

**Options that were not built.**

- One "short since" for each shard, cleared by lasting health. A running job's latest leg is always short, so that would order needless copies. It also does nothing for drains.
- Calling such a node slow. That would take its work away everywhere, but a node that an operator had mended would stay idle, and be shown as slow.

**What failed.** The first version only dropped the graces. Then 3 of 300 simulated seeds with an endless fault stalled. In one the restless node was always the first choice for a copy.
The others were sim-02 and sim-03. A first test of stall-10 passed on the old code, since the simulator capped the cost of its tasks.

**Limits.** The record ends with its coordinator, so the next one must see three more losses. A restless node still steps particles, which are lost with it.
