# Outliving an allocation

**Problem.** Supercomputers never lend the same machines twice. A job had to return to its own, a back-up opened only at its old addresses, and seeds lay only in etcd.
Deeds could already refill an empty etcd, so what was missing was small: the cluster's id came from its key, etcd's certificate named addresses, and a folder needed a node.

## The move

| Option | Verdict |
|---|---|
| Carry etcd's data to new members | It grows the code that has lost most data, and needs a quorum of the old members. Not built. |
| Edit the addresses, and keep the keys | It now works if etcd's folders are left out, since each member is given a certificate for its own address. But an old node would join the new cluster, so the manual does not offer it. |
| New keys, an empty etcd, and the same id | Chosen. The code that supervises etcd got shorter. |

For fewer nodes than folders, a node for each folder would put a hundred on a machine, and several folders for a node would touch all of the store. Renaming files costs nothing by their size.
Its price is that both copies of a chunk may land in one folder, where the second takes room until the job is deleted.

The dangerous cases were designed first.

- **Two allocations.** Locks cannot be trusted: Lustre is often mounted so that they bind one machine. So there are four fences: the script's turns, which ask Slurm; a question to the old nodes; locks; and a mark in each folder, which ends an old node.
  What a sleeper writes in its last seconds is a true chunk or a checked page. A folder is renamed before it is emptied, so nothing is synced into one that is about to go.
- **A stop in mid-move.** Each step is a rename or an append of self-checking pages, and the cluster file comes last. Any state is a valid start for any other move.
- **An old folder, and a deleted job.** The move spreads deletions and ends before any node starts. Where folders stay on their own disks, the coordinator restores nothing until the expected nodes have come, or a minute has passed since the last.
  That wait also matters for time: a job that is restored early is traced again wherever a latecomer holds its legs, since a home never jumps ahead.

## Seeds

They are chunks under the complement of the job's id, so scanning, scrubbing, copying and erasing needed no new code. Sending them through the coordinator, at 65,536 rows a pulse, would have taken hours for two billion. Each home now fetches its own.

Two copies would have been a step back, since etcd's three lay apart from the results. A small file now goes to 16 nodes, and a large one to four.
Even so, 4 of the simulator's first 300 seeds hung: its storms ruin every disk, and its registry never forgets. The job rightly pauses. The trial now puts such a piece back when the storm ends, as 22 of 1,000 seeds need, and demands two durable copies at each acknowledgement.
Keeping small files in the definition too would have hidden the new path from every trial.

A wrong guess: seeds first went into `.chunks` files. Two tests that remove all results then hung, and an operator would have made the same mistake. They are now `.seeds`.

## Going on from a large job

The client now takes the earlier job a part at a time, reads only its last leg until it meets a trajectory that ended earlier, and keeps the rows in a temporary file.
With two nodes of one thread on three shared cores, a job of one step on the double gyre, and one run of each:

| Particles | `submit`, before and now | Its memory | The job |
|---|---|---|---|
| 4 million | 12.9 s, 1.9 s | 425 MiB, 174 MiB | 3.7 s, 1.3 s |
| 12 million | 37.1 s, 7.0 s | 1,218 MiB, 175 MiB | 11.0 s, 3.9 s |

The digests were the same. Two billion has not been run. At this rate its `submit` takes 20 minutes or more, all through one client.

## Leads

- Let the nodes make a continuation's seeds from the chunks that they hold.
- A job keeps the shards and teams of its first allocation.
- `has_rows_enough` now holds back both a node's fetching and the coordinator's orders. The second could go.
- Nothing here has run on Lustre, GPFS or NFS.
