# A small job runs on a sector of the cluster

**The problem.** [Every job spread over all nodes](bugs/bug-many-03-small-jobs-spread-over-all-nodes.md). On 1,027, four members took 15.5 s where forty took 17.6, and ten jobs of four took over 100 s. Every node started every job, and heard of it in every heartbeat.

## How wide

`submit` plans for the most of: 2 s of guessed steps for each thread; 2 s of wind and records at 200 MB/s for each node; room for 16 snapshots, and twice the particles; and 16 nodes for each member. If that is half the cluster or more, the job has all of it, as before. So clusters of up to 32 nodes do not change.
Every term is in proportion to the members, so ten jobs of four take as many nodes as one of forty. Four members of `bench/many/trial --hours 24` get 87 nodes.

A floor of one pool for each job was rejected by reasoning: eight members in one job would get 32 nodes, and in eight jobs 256.

## Which nodes

| Option | |
|---|---|
| A list of nodes | It must be sent reliably, and a new coordinator must piece it together from reports. Not built. |
| A run of seats | Seats lie zone by zone, so a job would be on one or two machines. Not built. |
| An arc of node ids | A replaced machine has a new id, so the job's tiles would all move. Not built. |
| **An arc of a circle on which seats lie at golden-ratio steps** | Chosen. It is two numbers, which go in every heartbeat and report. It is spread over zones and hosts, and a newcomer inherits its place with the seat. Its count is right to within two. |

A job begins where another's sector ends, with the least overlap, or at a random place if it is alone, so that disks fill evenly. Up to 64 jobs run at once while they cover the cluster twice at most. With eight, the last two of ten would have waited beside idle nodes.

## It only grows

To stop a job and start it on other nodes needs less plumbing, but loses its open legs. Growth is what nodes already do when the cluster grows, and a new coordinator simply takes the largest sector that is reported.

- With no node left, it doubles at once. If its part of usable nodes is under half the cluster's, it doubles after 2 s. The wait doubles too, so that an outage of the wind does not spread all jobs over all nodes.
- If the nodes' measured costs show over 8 s left, it grows to what they need, within the free seats or an equal part. Ten dear jobs that fill the cluster stay apart.
- Costs on files count only processor time. So after 30 s the forecast counts too, which sees waiting.

## What failed

- **The first version was 50 times slower than 16 nodes alone:** 8.5 s for 0.16. A job opened its wind before it heard its sector, so all other nodes counted as former readers, and each question to them timed out. The simulator's seeds all passed with that.
- Homes at first spread when the sector grew. On 48 simulated nodes that moved 41 of 54 shards, and two recounts followed. They now stay, so a widened job's homes may lie outside their pools, where roll calls miss them.

## Measured

All on 8 cores of a machine with a load of 30 to 160, and single runs unless more are given. Digests were equal in both versions.

| | 0.17.0 | Sectors |
|---|---|---|
| 128 nodes: packets of eight one-member jobs, over one job of eight | 1.8 | 0.57 |
| 260 nodes, 72 million steps with a map: seconds after `submit` | 11.1 | 2.8 |
| Its processor seconds; packets | 80; 1,433,000 | 13; 136,000 |
| Ten of those | Two were not taken, after 23 s | 10.7 s; 85; 787,000 |
| One job of ten members, on all nodes in both: seconds | 13.4, 14.7, 14.5 | 15.8, 13.3, 16.2 |
| Its processor seconds | 84, 100, 97 | 110, 96, 114 |
| 132 nodes, a job with a map: healthy; one of its nodes killed; 16 killed | 7.2; 17.8; 13.5 s | 7.0; 8.1; 9.4 s, and those were all its nodes |
| A physics that sleeps 5 ms a step, on a synthetic flow | 10.2 s | 13.2 s |
| One that sleeps 2 ms a step, on files | 23 s | 48 s |

The second program also had other changes, to homes. Whether the ten members' difference is noise, those or sectors was not found out.

## On 1,027 real nodes

Sixty-four machines of 8 cores had 16 nodes each, and three more had one. Each figure is one run of `bench/many/trial PROGRAM trace --hours 24 --map`, with every sample right and no step repeated.

| | 0.16.0, on other machines | a81b3749 |
|---|---|---|
| One job of forty members | 17.6 s | 13.0 s |
| Ten jobs of four | Unfinished at 102 s | **12.9 s,** on 86 to 88 nodes each |
| The slowest `status`; every `delete` | | 0.2 s; under 1 s |

The ratio is 1.0, where 1.5 had to be shown. 4,099 nodes have not been tried.

## What it costs, and what is left

- A job may take up to 2 s of stepping that more nodes would have shortened, or 8 s if the guess was low. A dear one is widened after about 3 s. One that only waits, in its physics or for a slow store, is widened after 32 s.
- Jobs on the same wind no longer share slabs, unless they share nodes. Ten read ten times as much as one.
- **With disk caches, jobs on files still take all nodes,** since a later job must find each slab on the node that it asks. So do jobs that each need half the cluster: ten of those overlap everywhere.
- Second copies go round the whole cluster's ring, as before. A holder outside the sector tells of a last chunk with the next heartbeat, and not at once.
- While there is no coordinator, a node outside the sector answers `status` with the counts of the job's last change of state.

With every job forced to begin on one to three nodes, 4,860 simulator seeds of all families gave no wrong result and no hang. Three, all with endless partitions, broke the rule of calm after their jobs had ended. One of those, 6000000000208, does so with no narrow job too.
