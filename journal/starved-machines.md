# A pool does without its starved machines, and steals from the late

*Since 0.18.0 a full loop is no starvation, and the bound is a third: see [nobody-waits-for-one](nobody-waits-for-one.md).*

**The problem.** On 102 rented machines a true member's threads [waited for half of the time](where-the-time-goes.md). Five days took 49 s, where 0.11.0 had taken 17 on other machines. Five or six machines had 60% of their time stolen, and took 400 to 670 ns for a step.
Cuts gave them a sixth of the mean's steps, and that was not enough. Every window needs each owner's wind and its sparse particles, and a starved loop answers late however little it has to do. We had [deleted the rule that passed such machines over](closed-pools.md), since each change of it cut the whole job.

All runs are `member`, on two clusters of 102 machines of 8 cores. Each is a single run. **The noise is as large as most differences,** since the starved machines change. So we chose by what threads waited for, second by second, more than by the total.
The trials are 9a360962, where words in the job's name switch them.

## The first cluster

| `--hours 60` | Seconds | Stepping, % | Waiting for nodes; for wind |
|---|---|---|---|
| As it was: a lead of 3 or 6 | 19.5, 23.0 | 33, 29 | 39, 42; 17, 18 |
| A lead of 12; 24; 40 | 18.8; 19.2; 15.8 | 39; 43; 48 | 27, 16, 13; 24, 28, 24 |
| A lead of 12, reading four ahead, with more gifts | 29.0 | 24 | 44; 23 |
| Starved machines are slow, with the old lead | 17.3 | 42 | 24; 16 |
| A lead of 24, and stealing by lateness | 14.2 | 48 | 10; 25 |
| A lead of 24, and starved machines are slow | 13.4, 18.6 | 70, 48 | 3, 7; 7, 24 |
| All three | 15.6 | 57 | 4; 13 |
| That, with rarer cuts; with a lead of 60 | 18.6; 20.2 | 39; 55 | 25, 0; 16, 24 |
| Lead and starved, with bricks of 40 cells for 120 | 14.9 | 49 | 2; 13 |
| Lead and starved, and only large groups fetch a shed brick | 19.0 | 45 | 9; 15 |
| All three, and hardly any group does | 14.4 | 39 | 0; 5 |

The shares count the tail too, in which threads have no particles. The last row stepped 7 billion a second with no dip, and then waited 3 s for starved homes.

The bottleneck moved twice.

1. **To hot owners.** The owners of a plume's middle sent 250 to 560 MB/s, and their loops were full. About 35 nodes fetched each hot brick, since any group of 2,300 particles stayed where it was. A hop costs such a group 80 kB once, and the brick 190 kB in every window.
   Now a node fetches a shed brick only if a cut or a theft gave it a crowd there. [Shorter bricks](a-byte-of-wind.md) help too. With both, the busiest machine sent 1.6 GB for 2.4.
2. **To starved homes.** Jobs ended with 3 to 8 s in which one machine sent its second copies at 55 to 85 MB/s. We suspected a window of ours, but a plain socket there gave 46 to 90. It had been tried again just before, and we had forgotten its efficiency. Now that is remembered, so it gets few homes.

## The second cluster

**The question,** written before the run: do those changes hold together on other machines, for plumes and for even winds? These builds also had shorter bricks and a lighter loop.

| `--hours 120` | Seconds | Waiting for nodes; for wind, % |
|---|---|---|
| Starved means under 0.55 of the median's efficiency | 31.8 | 12; 17 |
| That, where no group fetches a shed brick; with rarer cuts; reading four ahead | 27.9; 38.1; 44.5 | 16, 18, 25; 18, 27, 25 |
| Under 0.8; and any group may fetch; and stealing only when nearly idle | 29.8; 34.4; 31.2 | 9, 15, 9; 16, 20, 23 |
| **A full loop counts as starvation too,** and nodes return together | **23.1** | 6; 12 |
| That, for up to a quarter of the nodes; and any group may fetch; or letters wait twice as long | 28.8; 28.8; 28.5 | 6, 6, 7; 10, 17, 10 |
| That quarter, and **no home moves** | **21.1** | 3; 3 |

The even day took 10.8 and 11.3 s, for 15.2 on the first cluster.

- Efficiency, a task's processor time over its wall time, missed the worst machines. One had 0.7 of the median's, yet its loop was full for the whole job, since its processor seconds were themselves slow.
- Every run that moved a starved home's shards nearly stood still for 3 to 4 s, while their particles went through old wind again. We first allowed moves only with 30 s left. A thirty-day job then had a dozen, and each one's roll call kept few legs open for 30 s: [172 s, for 152](where-the-time-goes.md#the-second-table). So a home must now be twelve legs behind. A job with memory for fewer open legs goes at its slowest home's pace.
- The bound on the starved was always reached, partly by sound hot owners. On equal machines that would waste a sixth of them. So a full loop counts only against a machine that is also somewhat less efficient. That came after these runs, and is in the later thirty-day ones.
- A profile of a sound node had no peak. Waking threads took a sixth of it, as is usual in a virtual machine.

## What was chosen

- **Starved nodes are `slow` in the view,** and not a list in a cut. Readers, homes, second copies and later jobs then all avoid them, with no new rule. Such a node hands its particles on by itself, so no cut is forced. Its return still takes one.
- **The lead is 24 windows,** while a node holds under 96 MiB of wind for each thread. Earlier trials found long leads worse, but they had no way to make a late node catch up.
- **A backlog is the work until a horizon,** twelve windows beyond the neighbours' mean. Ordinary stealing then relieves the late, so the gifts to leaders are deleted.
- **Cuts stay.** Pulling with rarer cuts lost both times, since only a cut gathers a brick's particles on few nodes again.

## Wrong guesses

- That holding starved machines out for five minutes would save trials. Starvation wandered, the bound filled with machines that had recovered, and five days took 41 s three times. A worse machine now takes a better one's place.
- That reading further ahead would hide slow owners. It lost twice, probably since they then have more to send.
- The simulator found a division by zero in the first clean version, when a slow node's member had nothing shed.

## A moment's absence

`Starved.MachinesCarryOnIfAllTheOthersAreLost` failed once records were posted in larger batches, which only shifted its timing. With ten of twelve nodes lost, a starved one tried dead relays for 3 s, and was called absent for 0.5 ms.
That wiped its record, so it came back as a sound node. Now only an absence of 3 s does. The story is unchanged. Relays are still drawn at random, so such a false absence can recur, and costs that node its particles.
