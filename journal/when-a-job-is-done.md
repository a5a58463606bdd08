# When a job is done

**The problem.** Inventories say what each node held when it spoke. A node can report its last chunk, lose its disk, and
still be counted while the others finish. And whatever we wait for at the end is added to every job's time.

**Options.**

- *Done as soon as the claims cover everything.* Wrong. With this rule the test
  `TheClaimsOfANodeThatLostItsDiskDoNotFinishAJob` reports a job done that has legs with one copy.
- *Wait out the failure timeout.* That adds a second to every job at 32 nodes, and 2.6 s at 1,000. Not built.
- *Ask every holder once more.* Chosen. Each report names the last pulse that its node heard, so the next round of the
  ordinary beat is the proof, and there is no new message. It brings in the final counts too, which is why
  `steps_repeated` is exactly 0 after a run without faults.

From the last chunk's second copy to "done" in the registry, in the simulator, where messages cost no processor time:

| | 32 nodes, 20 seeds | 1,000 nodes, 3 seeds |
|---|---|---|
| Everything waits for the beat | 189-191 ms | 926-927 ms |
| A last chunk is reported at once, and the extra round follows at once (chosen) | 7-16 ms | 403-404 ms |

Messages that skip the beat are at least N/4 ms apart on each link, which bounds the rush at the end of a large job.
On 9 real nodes of a shared machine, a job of ten particles took 30 to 95 ms from submission to done, in three runs.

**Cost at the target's size.** The catalog looks again only at shards whose holders have changed. A simulated job of
200,000 shards and two legs on 4,096 nodes, with pretended tracing, was done within 2 simulated seconds. In a profile of
that run the catalog and the choice of homes were under 1% of the samples.

**A wrong guess.** We expected that homes need move only when their node fails. But if most nodes are away for a while, every
shard ends up on the few that stayed, and remains there. Shards are now dealt again once the cluster has grown by half.

## What `status` says without a coordinator

A node remembers that a job was done, but only a coordinator counts its copies. So `status` could say `done` of a job whose second copy had died with the coordinator.

| Options | |
|---|---|
| Say `paused` | That tells a script that the job is unfinished, and it is not. |
| Always say `repairing` | Honest, but a sound job would look harmed for as long as etcd is down. |
| **Chosen** (b2c0f4e): the client asks every node what it holds, and counts | `done` if every leg is there twice, and otherwise `repairing`. It costs a question to each node, and only when there is no coordinator. |

Only the last was built. To count, the client must know how the job is cut, and a node forgets that when it restarts. It then says `repairing`, and that it could not count.
Reads and exports go by the digest, which stays, so they are as before. `wait` still takes only a coordinator's word.
