# When wind is the work

*These runs are older than [owners and shedding](owners-and-shedding.md), which replaced their placement and their hashed readers.*

The fleet job has 15,000 particles in a brick. Many jobs have a few thousand, or cheap physics, and then getting a brick costs about as much as stepping in it.
Two benchmarks showed that the new design was poor there.

## Readers waited too long for their slowest asker

`marrowfield` took 11-12 s, and 0.3.0 took 7. Nodes waited for wind half of the time, with a warm page cache too.
A reader kept every snapshot that any asker might still want, and read no further ahead than its cache could then hold. With 64 MiB that was hardly ahead at all.

| 32 nodes; single runs on a busy machine | Seconds | Read, GB |
|---|---|---|
| As it was | 10.9-12.2 | 9.9 |
| Four times as many reads in flight | 10.6 | 9.9 |
| No pacing | 8.9 | 13.1 |
| Slabs hashed over a member's nodes, and half of the memory for them | 9.3 | 9.9 |
| An asker is past a snapshot once it has asked for the next | 9.4 | 11.6 |
| The same, for the next but one | 9.8 | 11.0 |
| **That, and half of the memory for slabs** | **8.5-9.0** | 10.5-10.8 |
| 0.3.0 | 6.9-7.6 | 9.8 |

We gave up reading exactly once where memory is tight. With room for barely one member, such a rule read the files 1.5 times, and took `members-unfit` from 17 s to 13.
On a quiet machine `marrowfield` is still 30% slower than in 0.3.0. Its nodes have room for about four snapshots of bricks, and none may pass the slowest by more.

## A starved node misleads the cut

The unequal job with 25 million parcels a member did not finish in 40 s on 102 machines, with its homes spread over all nodes.
Nodes that waited for wind stepped only stragglers, at fourteen times the usual cost, and reported that as the cost of all their particles.
In the end one node was busy and the others waited. We infer that it had been left with a whole member to read.

- Costs are now forgotten as more is stepped, not as time passes, and only busy nodes are timed.
- Loading a brick counts as work.
- A thief takes only what is worth ten fetches, since it holds its member back while it waits.
- A node with no particles no longer tells its readers of a window that it has left.

On a quarter of that job and 26 machines, the first two took it from 34 s to 27. Without spreading the homes it took 18, so we did not spread them.

## Wrong guesses

- That homes should be spread over all nodes, since the two members that last keep a quarter of the nodes busy with results. It was slower or no faster in most trials.
- That the first touch of a large cache was to blame. With an eighth of the memory it was no faster.
- That nodes should stay within a few windows of each other. That gained less than runs differ, and would make everyone wait for the work that is redone after a fault.

## Left

**That job is not mended.** On 102 machines it was stopped after 32 s, having stepped for 19% of the time. Nodes drift up to 70 windows apart, and stragglers make them load
each brick again, 2.5 times in all. Every brick needs slabs from several readers, so one reader with a full event loop holds everyone up. Readers are not chosen by their load.
