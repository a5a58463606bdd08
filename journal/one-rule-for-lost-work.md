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

## Left

**The rule is late.** A power loss adds 4.3 s to the uneven job, where the aim is 3. The loss is known in under 2 s, but homes wait for the frontier, and the copies then run alone.
The obvious mend is to release at once when a node is called absent, but a home does not know which of its particles that node had.

A lost home takes its open legs with it, and the particles of its shards are then stepped again from the last stored leg.
The exchange, the store and the control plane still each have their own way round a cut link.
