# A node's defaults come from its machine

**The problem.** Every node had 256 MiB for wind and 256 MiB a thread for particles, and a thread for each core of its affinity. That overran small containers, ignored their quotas of processor time,
and left most of a machine of 32 GiB unused. Nodes under `taskset` also took all the machine's cores for theirs, and so did not see that they were crowded.

**The choice.** The old sizes stay wherever they are reasonable. They grow only into half of the memory that goes with the node's cores, since a login node is shared. They shrink only to fit a hard limit, of the machine or a cgroup.

**Not chosen.**

- *One proportion for both directions.* A hundred nodes on a third of a machine would get a tenth of their old particle memory, though bounds are seldom reached together.
- *Free memory.* It changes between starts, and a job's plan depends on the setting.
- *Taking a given flag out of the other's default.* Raising `--field-memory` would then make shards take turns.
- *Judging crowds by each node's own affinity.* Sixteen nodes, each pinned to eight other cores, would all think themselves crowded. So `up` says how many share them, by `--nodes-here`.

No gain in speed was measured.
