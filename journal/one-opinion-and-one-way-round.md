# One opinion of who answers, and one way round

**The problem.** A review counted five private opinions of who is alive, and three ways round a cut link. Each had been added when one protocol met a cut.
Copies and wind had no way round at all. On 102 machines a lost node took nearly 2 s to notice, though its neighbours knew after 0.7 s and told nobody.
And healthy nodes were still called slow, a few times in a job.

## The overlay

| Option | |
|---|---|
| Only the coordinator's view | It cannot say that one link is cut while both ends live. Not built. |
| A shared table, to which each protocol reports what it awaits | One opinion, but still a relay in each protocol. Not built. |
| Ping every link all the time | A thousand more frames a second for a node with 100 links. Not built. |
| **Chosen:** a layer under all protocols. It pings only a peer that was sent something and is silent, and relays any frame | |

We had [rejected this twice](living-with-a-cut.md), as a layer on the path of every message for a rare fault. That was a wrong guess. A direct frame is not wrapped or copied,
and costs a few look-ups. The jet on 32 nodes took 5.7 and 5.9 s with it, and 6.4 and 8.3 without, on a loaded machine where that shows only that no large cost hides there.

It replaced the exchange's stall timer, detours and 64 bits of unreached nodes; the silence timers of the courier and the fetcher; control's watch for refusals, its memory of
the relay that had worked, and its calls to nodes without a view; and both of the clients' go-betweens. `src` grew by 250 lines: there are fewer ideas, not less code.
No fault test, story or seed was changed.

**What remains is not about links.** The courier still shuns a *disk* that refuses or lags. A node still turns to another *gatherer* when its reports are not acknowledged,
since a dead one cannot be reached by any way. A reader still asks a second *holder* after 150 ms. The coordinator's view is made from the tables, and from its own count of silence.

**Things that had to be so.**

- *Hearing a peer does not prove that it hears us.* So only the answer to a ping ends a loss, and one who is sought doubts the link too.
- *The addressee takes up a way only when it is pinged along it.* If relayed data did that, two nodes would push each other back onto the detour for ever after a mend.
- *Searches need a budget.* As first written, a coordinator with half its cluster dead would have dialled every node in seeking them, and a paused node would have woken to a connection
  from every relay. Now all who seek a node ask the same strangers, a node with many links asks only those at first, and searches open 32 connections in 45 s at most.
- *A client's name is random.* A relay knows a client by a connection's number, which it reuses after a restart. Another client could have taken the reply for its own.

Simulated, on 400 nodes of which 20 lose power and 20 pause, with one seed:

| | Seconds | Most connections | Control frames a second, with pings |
|---|---|---|---|
| Before | 7.4 | 84 | 8 |
| After | 7.0 | 106 | 32 |

We also repeated [the lasting cut](living-with-a-cut.md) of three nodes from two thirds of 72, with eight seeds for each kind. The first 30 s drew 0-5 false verdicts, and 0-11 with the coordinator
among the few, where it had been 11-43. None came later, and no node stayed absent, at 16, 72 or 289 nodes. Some had, at 16, since they tried only gatherers.

## Witnesses

Reports now name the nodes that their sender reaches by no way. Two such witnesses cut the limit of silence to 0.8 s, or 3.5 beats, and take away most of the allowance for a cluster that runs late.
A node that is merely late still answers those who work with it. On 32 real processes, under the jet, on a loaded machine:

| Seconds to the verdict | Before | After |
|---|---|---|
| Paused, five times | 1.13-1.37 | 0.74-0.83 |
| Killed, twice | 0.06, 0.07 | 0.01, 0.02 |

The table alone would allow 0.6 s. We kept 0.8, since a node whose gatherer fails needs 0.5 s to be heard through another, and a wrong verdict costs what a kill does.
Any link can now witness a refusal, so a firewall that resets connections would have many. Hence one of the two must be the node's gatherer or the coordinator.

## A busy node is not slow

A node was slow if its alarms rang late. But an event loop with much to do rings them late as well. Raising the threshold hid throttled nodes.
Now the processor time of the loop, and of a thread's share of the tasks, is taken off. What is left is time for which the node was kept from its processors.

That is so much cleaner that three late alarms in a row suffice, where it took the mean of eight. Slowness that wanders is again found within 400 ms.
The even job on four nodes of 8 threads drew two false verdicts before and none after, once each. A node whose cores other programs take is still called slow, rightly.

**Is the verdict needed at all,** now that cuts follow measured speed? We switched it off. The jet on 32 nodes, in seconds:

| One node | Simulated, with | without | Real, to time 8, with | without |
|---|---|---|---|---|
| (no fault) | 14.4 | 14.4 | 7.2, 5.8 | |
| runs a third of the time | 14.6 | 15.2 | 7.2, 7.2 | 6.4, 5.1 |
| runs a tenth of the time | 14.9 | 17.3 | 7.6, 6.3 | 7.3, 6.4 |
| after another runs a tenth, for 1 s | 17.3 | 17.2 | | |

The real runs shared their machine, and show no gain beyond its noise. The simulator shows one for a node at a tenth, we think because as a home it delays everyone's legs. So the verdict stays,
but it deserves a run on quiet machines. It does nothing for slowness that wanders. One of the two real runs without a fault drew three verdicts, with 50 threads wanting 32 cores;
we then also took off the wait of the thread that runs the loop during a long task, without knowing whether that was the cause.

## Sizes of cluster

Four were left: 128 for gateways; 64, beyond which the bits of unreached nodes aliased; and 12 and 64, between which `up` lowered the weight of its nodes' sessions.
That served a target for readers which is withdrawn, and it starved nodes on a busy machine. Only 128 remains.
A job's plan also looks at whether a *member* has over eight nodes, to choose [its bricks and readers](members-share-the-nodes.md).
