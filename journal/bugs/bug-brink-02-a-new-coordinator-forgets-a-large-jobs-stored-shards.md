# brink-02: a new coordinator forgets what a job of many shards has stored, and traces it again

- Class: wrong answer
- State: fixed in part
- Test: `tests/bugs/brink-02-a-new-coordinator-forgets-a-large-jobs-stored-shards.py`
- Found by: an independent test

**How it showed.** Three nodes had stored 80% of a job of 300,000 shards, when the coordinator was paused for 3 s. No process or disk was lost.
Its successor showed the job as `running`, with no reason, and `finished`, `steps` and `stored_bytes` fell to a third (P48). Then 32 to 45% of all steps were taken again (P415). The job did end.

With a million shards, on four nodes that shared two cores of a busy machine, it took no fault. At about 90% the coordinator was slow, and gave way. Its successor showed 16%, and gave way at 93% in its turn. The job had not ended after 300 s, though its first 89% took 130 s. On three nodes and four cores, 1,500,000 shards ended under one coordinator.

**Cause.** A node tells of 1,024 shards in a report (`InventoryFeed::delta`). `Desk` answers from the catalog after `forming_max`, and `Coordinator::look_around` calls itself informed after `informed_within`, though the nodes are still telling.
Only ended jobs have a backlog that readers and `Supervisor` respect. The shards that are traced again lengthen the same queues.

**Fix.** A successor is not informed, and answers no client, while a living node is partway through its first inventory. It hurries its pulses meanwhile. The script passed in its one run since. A million shards were not tried again, and no steady test holds it.
