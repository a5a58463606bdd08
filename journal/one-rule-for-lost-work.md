# Particles carry on, and lost work is redone by one rule

## The problem

In 0.3.0 every particle went home after each leg, and was dealt out again. That moved all particles twice a leg, wherever they were happy.
It also took eight mechanisms to redo lost work: rollback, resending, chasing and their special cases. We designed recovery first, since it decides what
placement may do.

## Options

| | Traffic | After a loss |
|---|---|---|
| Go home after each leg (0.3.0) | 2 moves a leg for each particle | The home has every particle, and knows what is owed |
| Carry on; each node stores what it steps | Least | A chunk no longer belongs to a shard. Reads, repair and "done" would all need a new index |
| **Carry on; send records, checkpoints and endings home** | One checkpoint a leg | The home has every particle's last checkpoint, and knows what is owed |

We did not build the second. The third keeps chunks, the catalog, repair and reads as they were, and so keeps what the fault suite had proved of them.

## The rule

This is its first form. It is now applied to [stretches of a leg](#finding-the-lost-between-waves).

Each node reports the oldest window that it holds for each member, including what it has sent and not yet seen delivered. The least of these is the frontier.
**If a leg is still owed results once the frontier has passed it, in two surveys running, the home releases those particles again.**
The frontier is a hint. Steps give the same bits every time, so a needless copy costs only time, and the home checks that its results agree.

A copy and its original must not both run to the end. So a copy returns after one leg, and goes on only if the original has not been heard of.
Every eighth leg all particles return, which removes any doubles that remain. A home that keeps losing particles steps them itself.

Particles may run only a few legs ahead of the slowest home. That bounds the homes' memory, and keeps the prefixes advancing.

## What it gave

- The whole fault suite passed at the first try (`c40baf2`). An independent review then ran over 100,000 simulator seeds; see [the promise check](the-promise-check.md).
- With no fault, eight of nine fleet jobs on 102 machines repeated no step, and one 0.25%. 0.3.0 repeats 5-7% of the uneven job.
- A chunk now holds only the particles that took part in its leg, so a continuous release no longer stores its unborn and its dead.

## Wrong guesses

- When 6% of steps were repeated without a fault, we suspected the frontier. It was right: the particles had been dropped, by a node that a hundred others
  had [buried in loans](blocks-follow-the-work.md#idle-nodes-steal).
- We meant to compare the States of two copies. A State may have bytes that mean nothing, so only positions and records are compared.

## Finding the lost between waves

The first rule was late: a power loss added 4.3 s to the uneven job. The lost node's shards start again from an old leg, and that wave held the frontier back.
So the particles that the node had been stepping for other homes were missed only when the wave had passed, and then ran alone.

| Option | |
|---|---|
| The home remembers which node last told of each particle | Some always move after their last record, and those decide the time. Not built. |
| A roll call: after a loss, every node tells every home what it holds | Exact, but N² messages, and particles on their way need a snapshot. Not built. |
| Release whatever is far behind its shard | Nodes drift twenty windows apart with no fault. Not built. |
| **Report the ranges of steps that are occupied, not only the oldest** | No more messages. A particle's records tell which stretch of a leg it is in, so it is missed as soon as that stretch is empty. |

With that, a kill added 1.2 s to the jet, where it had added 6.5. On 102 machines a kill or a pause added about 2 s in one trial. In the next a power loss or a pause added 3.2-3.5 s,
when cuts were rarer and the job itself a second faster. A lost node's block now goes to sixteen neighbours, since every home would otherwise load its wind.

The finer rule showed what the frontier had covered. Each of these released particles again with no fault, and only the logs of real machines told us:
- The audit's copy runs ahead, so its particle seemed to be where nobody was.
- A window was noted as occupied just before its results were sent, and so could be let go while they waited.
- A leg that had just been opened counted a survey that was older than itself.

We also blamed the rule for losses that were real: on one set of machines, single connections stalled for seconds.

## Left

**The rule is still late** when nodes are many windows apart, since some node is then in every stretch. [A roll call](a-loss-in-one-wave.md) now comes first when a node is lost.
After a cut by a new coordinator, a small test job released 1% of its particles again with no fault. We have not found why.

A lost home takes its open legs with it, and the particles of its shards are then stepped again from the last stored leg.

## Finer rules, as of 0.11.0

A home judges a particle lost only once it has all the results that reached its node before the news did, and it disregards copies of other particles.
A node's word that it has a particle is disbelieved only after the whole job has stood still for two minutes, unpaused. That wait doubles each time.
