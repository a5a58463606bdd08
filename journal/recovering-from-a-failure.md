# After a failure, short legs roll back and long ones are resent

*Rolling back and resending when idle were removed in 0.4.0: see [one-rule-for-lost-work](one-rule-for-lost-work.md).*

**The problem.** Killing 100 of 1,000 nodes took the jet from 42 to 131 s, while the survivors stood idle.

**The cause.** We killed 25 of 256 nodes, and added up the homes' resends by the second. They came in waves 2.4 s apart, for 13 s after the kill.
A home has three open legs, and the failure took particles from all three. It resent a leg only when the frontier had passed it. But the
particles resent for the first leg were now the frontier. So the second leg waited for them, and then for a quiet time, and so did the third. A few
stragglers need as long for a leg as the whole crowd, since they wait for letters and not for cores.

We had also suspected dead gateways, credit stuck on dead links, and slow orders for homes. The log showed new homes ordered within 0.2 s of the kill.
We changed nothing for the other two.

## The options

1. **Wait for the frontier**, as before. It stays, for losses that no verdict explains.
2. **Resend when idle** (9b46933). All that is owed when a node is lost becomes *doubtful*. Each pulse says how many steps the cluster's idle time would have bought.
   A home resends its doubtful legs, all together, once its share would pay for them. Survivors come home meanwhile, and make that cheaper.
   So a busy cluster waits and repeats little, an idle one resends at once, and guessing never costs more than waiting already has.
3. **Roll back** (cda0def, with `tuning.roll_back=1`; at that commit the default is option 2). The nodes drop every particle of the member, and homes at once release all that they are owed.
   Results that are already home are kept, so this is kinder than going back to the last chunks. It needs no barrier: a letter says which rollback it follows, and older ones are dropped.

The jet to time 13.5 on 32 nodes, on a quiet machine. Medians of three, with ranges. Option 1 is an earlier commit, run in turn with the others.

| Seconds | No fault | A kill | A pause | Field loaded, with the pause | Steps repeated: kill, pause |
|---|---|---|---|---|---|
| 1. Frontier | 11.1 (11.1-12.0) | 12.4 (12.4-13.6) | 13.8 (13.3-15.2) | 2.23 | 0.5%, 1.1% |
| 2. Resend | 11.1 (10.5-11.3) | 12.0 (12.0-12.4) | 13.3 (13.1-13.4) | 2.42 | 0.8%, 4.6% |
| 3. Roll back | the same code as 2 | 12.0 (11.9-13.9) | 12.4 (12.4-14.0) | 2.04 | 5.1%, 4.2% |

The two worst runs of option 3 were in a round in which the host was contended. Larger clusters, one run for each figure. The third row spans an hour of other changes, and a machine whose load varied, so it shows no winner.

| Seconds | No fault | 1. Frontier | 2. Resend | 3. Roll back |
|---|---|---|---|---|
| 256 nodes on a shared machine, 25 killed | 7.7 | 17.7 | 8.3 | |
| The same, and 3 paused | 5.4 | | 11.0, 10.7 | 14.5, 13.1 |
| 1,000 on that machine, 100 killed and 10 paused | 54 | | 78 (31% of steps repeated) | 79, 80 (10%, 12%) |
| Simulated: 256 nodes, 3 machines of 8 lose power | 19.3, 19.6 | 39.3 | 21.7 | |
| Simulated: 5 crews of 25, a machine of 2 pauses | 9.4 | | 10.4, 10.8 | 9.9, 10.2 |

**We had guessed wrongly** that rollback must lose, since it repeats more steps. But steps are not what a failure costs. The lost node's shards go back a leg
whatever we do, and the others wait while their bricks are loaded again. Resending then makes a second such wave. Rolling back makes one.

**Chosen: both** (a7845d3). A crew rolls back if its legs take under ten deliveries of a letter, about 3 s on 32 nodes, and it has closed one lately. Otherwise it resends.
Rollback alone would waste half of a leg that takes a minute, and failures that came more often than that would stop the job. That part rests on reasoning.
Only the crew that lost the node does either. On 256 real nodes in ten crews, a power loss and a pause took the jet from about 27 to 44 s under option 2, when all crews resent.
With this, and [a cure for false verdicts](who-is-alive.md), they took it from about 25 to 30 s.

## The last stragglers

Rollback lost the second row above. Its crowd finished first, and then a few shards went on alone for 4 s. We took that for particles lost a second time,
by nodes that had heard of the failure late, and made homes look once more at the last few of such a leg. That did not cure it (14.1 s).
We kept it, since nothing else finds those before the slowest crew has passed.

The shards had lost *both* copies, and were being traced from the first leg. Each of their letters waited for company on an empty link.
Now a node that sends under two frames in a batch delay holds nothing back for long. That took the row from 12.6 and 12.9 s to 9.8 and 11.0 s.

## No storm

One run, on a shared machine: `bench/run jet --nodes 1000 --field-memory 8MiB --set time.end=14 --no-yardstick --idle 8 --fault kill-and-pause --fault-share 0.1`.
It took 75 s and 10.5 million messages, where a run without faults took 54 s and about as many. No node passed 33 MiB. The busiest sent and received 146 control messages a second,
against 135 when the cluster was idle on 0.88 cores. The job was done 0.2 s after its last chunk was written. Five other runs with one seed, four with these faults and one without, had one digest. `--twin` checks that.

## What is left

**Shards that lose both copies set the time at 1,000 nodes.** When a tenth die at once, about ten do. They need some 20 s to catch up, and the rest wait, since their caches have no room
for both. That is most of the 25 s that the faults still add. Changing a shard's second holder from leg to leg would make the holes short. But holes are traced one after another, and
inventories list runs of legs, so it was not built.

## What failed

- **Counting less idle time on a crowded machine**, where a thread that waits for a core seems idle. It cut the repeated steps from 31% to 11%, but homes resent 20 s late (82 s).
- **Keeping a moved shard in its crew**, so that no other crew waits for it. Simulated, it took 10.1 and 10.2 s against 9.9 and 10.2.
- **No nap for a quiet node.** 80 s against 79.
