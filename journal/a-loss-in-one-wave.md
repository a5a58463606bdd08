# A loss is found by one roll call, and spoils only the sums that were lost

## The problem

An independent review of 0.13.0 replaced one of 20 nodes every few seconds. With a daily map, a job of 25 s took 72 at one loss in 10 s, and was unfinished at 100 with one in 5.
Without a map it collapsed at one in 1.5 s. On 240 machines a lost rack cost 18 s, in three waves of releases.

- [The rule for lost work](one-rule-for-lost-work.md) finds a particle only when no other is in its stretch of the leg. Under churn there always is one.
- Any loss made a member [count its open legs again](each-step-once.md), whole, and the next loss spoilt that.
- A replaced home's particles ran on beside the new ones until the eighth leg. So did those that a woken node sent before it learnt that it had been given up.

## The roll call

[The plan](tiles-crowds-and-the-roll-call.md) was a snapshot of one pool, by markers between all its nodes. We built something smaller: three stages that the coordinator's pulses lead (`src/job/roll.hpp`).

| Stage | Each node | It has finished when |
|---|---|---|
| Note | Notes every particle that it sends from now on | Its links have confirmed all earlier letters |
| Answer | Tells each home the id and step of those, and of all that it holds | That, and all results made so far, are confirmed |
| Close | Its homes release each particle whose first missing result nobody will bring | They have done so |

The step in an answer is what finds lost results: a particle that is alive, but beyond a record that never came, gets a copy for that leg.
What a home releases during the call counts as present. The answers are kept for a while, since a lost checkpoint hides that the next leg is owed something too.

| Choice | Why |
|---|---|
| Stages, and no markers | It needs no list of the pool's nodes, and no letters between nodes that have nothing to say. It costs two more rounds of pulses, and waits for the slowest node of the whole job. |
| Nodes ask for a call, and the coordinator compares no views | So a new coordinator needs to know nothing. |
| A second loss does not begin the call anew | At one loss in 1.5 s, and a second to notice each, none would end. |
| No call when a full node sheds particles | They would be released into the same shortage. The old rule waits until there is room. |
| A former home's particles are dropped, and not adopted | The new home lacks their records since its last chunk, so it must trace those legs anyway. |

Senders also keep the particles that a link has not confirmed, and deal them again when that node is called absent. Those then return at the end of their leg, since a few may have got through.

## Sums

The plan had the roll call carry intervals of steps, and copies that add only within those. That needs the sums' snapshot to be consistent with the particles'. We repair afterwards instead, when the leg is deserted and nothing moves.

- Each visit gives two *ends*: the particle and step as it came, and as it left. A hash table cancels those that meet. What remains for a leg is one end for each particle, and two for each hop. The marks are worked out from those, and no longer for each visit.
- Nodes keep their encoded sums and ends until the leg's sums are stored twice.
- In a recount the homes of sums empty the leg, and nodes send what they kept again. The ends go to the node that has the order for that shard.
- Each end that is left over gets one copy, which sets out from the checkpoint and stops at that step. **Its steps count with the end's opposite sign.** A sum's digits are integers, so taking away is exact.

So lost steps, doubled steps and a recount's own lost copies are all one case, and attempts need no tags on particles. A whole recount is the case in which nobody has kept anything. The marks still decide, so a mistake here costs time and never a sum.

The price is that a hole in the middle of a leg costs two copies from the leg's start. Where cuts move two fifths of the particles twice a second, a node touches several times its share of them.

## Figures

In `tests/sim/stories/losses_test.cpp`, one of 12 nodes is killed. The roll call closes 0.1 s after the node is called absent, and the old rule finds nothing. With a grid, 0.05 to 0.3 of a leg was repeated, where each open leg was before.

These are single runs of `bench/churn/run`, with 200,000 parcels, on five cores of a machine whose load was 60 to 120 on 32. The nodes got 3 to 4 cores, and some were called slow or absent with no fault.
So they are worse than a quiet machine would give, and 0.13.0's, from the review, are not side by side. Every answer was right.

| | No fault, s | With it, s | Ratio | Aim | 0.13.0 |
|---|---|---|---|---|---|
| A map, a loss every 10 s | 23.6 | 38.0 | 1.6 | 1.4 | 2.9 |
| A map, every 5 s, in four builds | 24 to 28 | Just over 47 once; unfinished at 70 or 80 in the other three | 2 to over 3 | 2 | Over 4 |
| No map, every 3 s | 27 in one run | Unfinished at 70; 50 | Over 2.6 | | 1.8 |
| No map, every 1.5 s | 15; 27 | Unfinished at 90; 70 | Over 6; over 2.6 | 4 | Over 8 |
| 50,000 parcels on a slow store; the coordinator pauses for 30 s | 47.4 | 48.5 | 1.02 | 1.1 | 1.4 |

Straight after the run of 50 s, 0.14.0 had stored 43% of the same job at 60 s, and read 16 GB for our 7. **So the cliff has moved, but it is still there.**
The old rule found under 2% of the lost particles in these runs, but for 2.2% after the pause. In the simulator's storms it finds a fifth to a half. We suppose that those are frames lost with no node lost, and did not check.
Keeping the ends takes 1.7% of the processor time of the job with a map, and saves working out marks in each visit.
We did not measure the unconfirmed particles, the prompt echoes or the earlier repairs by themselves.

## What failed, and wrong guesses

- **Dropping an absent home's particles at once.** A new coordinator takes a living node for absent for 70 ms, and leaves it its shards. A story that forbids repeated steps caught it. They are now dropped only once homes have been placed under that view.
- **Corrections of corrections.** With one of four nodes restarting every 8 s in a leg of a minute, the job never ended: each attempt lost copies, and the next needed more.
  A node now refuses a shard whose corrections cost four times its leg, and the next attempt is whole.
- **Prompt releases can be a treadmill.** In that story every loss sent a quarter of the particles back, and the oldest are stepped first. A particle's fourth copy now stays at its home.
- **"Stored" by the catalog alone.** Seed 1000000500002 never ended. A home of sums had begun while the holders of later legs were away, and nodes took its recounts for stale.
- **Backing off after an attempt that a loss had spoilt.** The waits of 0.6, 1.2 and 2.4 s put each attempt just before the next loss, five times running. Such an attempt no longer counts.
- **Any unread mail of a home of sums held up its recount,** though the mail was for later legs.
- **A paused coordinator never learnt that it had been given up.** Its successor counts no absence against a node that it has never heard, so the woken node kept its stale particles. The review had guessed at the symptom; a story showed the cause. A node that has missed a whole roll call now drops its work.
- A story with two deaf nodes of four stopped ending. A deaf node deposed the working coordinator whenever one write of that was late, and so escaped the growing turns of the election. It had passed by the luck of its phase. A side that is known to be weaker now waits 3 s longer.
- **A lot that was called back, under a new coordinator.** Its pulses name no recount, so the node took the lot for outdated, and put it back for ever. The job stood still. The promise check found it, and no seed had.

## Left

[A later entry](the-cliff-under-churn.md) finds the causes of the cliff, and makes the call one pool's.

- **A lost home still loses its open legs, and that is the cliff.** At one loss in 1.5 s, each took about a tenth of all particles back to the start of their leg. A shard of 2,500 then needs some four rounds of 4 s to close a leg, by arithmetic, and its home lives for 25 s.
  Nodes would have to keep the results that they have sent until the chunk is stored. Rows that go home once for a leg make that cheap.
- **Every loss takes a home of sums with it,** since each node has one. That part needs the lost node's sums of every unsealed leg, which may be six. Fewer parts, or a second copy of what is kept, would spare the legs that had been sent. We tried neither.
- A recount's copies need old wind again, and took 2 to 3 s for one leg. Wind should be kept until a leg's sums are stored.
- At one loss in 3 s both copies of a chunk were still sometimes lost.
- A call is for the whole job, and waits for its slowest node. It could be one pool's.
- Letters that a broken link loses, with no node lost, start no call.
