# Deputies for a crowd's wind: built, and not merged

**The problem.** A plume's bricks are shed to many nodes, which all ask the same few owners. In the simulator, `member --hours 48` on 239 machines of 2 cores has a dozen owners with 60 to 200 askers each. The busiest sends 10 to 15 times the mean.
A trial in which a hot tile had eight readers, each reading the store, took that job from 14.8 s to 11.8. But it read 1.8 times as much.

**Deputies that are fed by the owner made the job no faster, so they are not in the product.** They are commits 15bc93b2, f38707b3 and e61f61bb, with unit tests and simulated faults that passed at f38707b3, before they were moved onto later code.

## The design

An owner counts what is asked of each slab. Once that is twice its size, with six askers or more, and the owner is asked for twice what it receives, it refers askers to one of themselves.
That deputy gets whole slabs from the owner, caches them for this job alone, and cuts the parts. Nobody keeps the choice but the owner. An asker whose deputy fails goes back to the owner.

## What it gave

These are single simulated runs. Placement changed between the groups, so compare only within one. Two seeds of the same program differ by 6 s.

| | Seed | Seconds | Wind sent, MB: mean, most |
|---|---|---|---|
| 0.14.0 | 0 | 19.9 | 134, 1,693 |
| With woven bricks, and deputies that a bug seldom named | 0 | 14.7 | 128, 1,763 |
| A deputy for each variable and snapshot | 0 | 15.4 | 154, **751** |
| *With closed pools:* no deputies | 0; 2 | 14.5; 20.5 | 117, 1,141; 128, 1,901 |
| One for each snapshot, and one referral for each request (15bc93b2) | 0 | 19.3 | 201, 1,975 |
| And only for wind that is two windows ahead, and served first (f38707b3) | 0; 2 | About 21; about 18 | |
| That, for urgent wind too | 0; 2 | About 19; about 22 | |
| *With the roll call.* Share stepped after 10 s: no deputies | 0; 2 | 89%; 55% | |
| Three deputies for each snapshot (e61f61bb) | 0; 2 | 55%; 52% | |

## Why, as far as we saw

- **Deputies often never got their slabs:** 2,000 to 8,000 slabs in a run. An owner gives up on an asker whose link has been full for a second. A snapshot of a tile is 5.5 MB, and a link may hold 4. In the last run that happened 1,314 times.
  The only form that halved the busiest owner's bytes sent a third of that at a time. Its cost was three times the frames.
- **The way is three times as long,** and each snapshot meets another machine, which may be a slow one. We think, but did not show, that the job mostly waits just after each cut, when moved crowds need their bricks at once.
- A deputy gets whole rows, of which a plume covers a part.
- The simulator shrinks bricks along x to 4 cells with 3 of halo. So slabs look 1.7 times as hot as they are, and a frame stands for 18 to 32 times its bytes. Both count against deputies, so real machines may differ.

## Wrong guesses

- That demand could be averaged over a span of snapshots. Askers are over eight snapshots apart, so the average was reset for ever, and nothing looked hot.
- That a deputy should evict only what nobody will come to. Occasional askers claim nearly everything, so it could keep no slab.
- That frames mattered most. One deputy for each snapshot sent fewer, and was slower.

## What to try next

A deputy for each variable, with the later fixes, was not run. Better still, let a referral hold for several snapshots, so that the way is one hop again, and send a deputy only the columns that are asked for. Run several seeds of each.
