# One supply for all jobs

*A hash no longer chooses a slab's reader: see [owners and shedding](owners-and-shedding.md), and [a byte of wind](a-byte-of-wind.md) for today's slabs. Jobs still share one supply.*

This replaces most of [reading each wind file once](reading-files-once.md). In 0.3.0 a node had one read in flight, its caches were keyed by job, and wind
shared the exchange's credit. An independent review saw three jobs read the same files 4 to 15 times: the job with the lowest id took the credit, and
the others shunned healthy readers. On 102 machines, readers were shunned 50 times with no fault.

The figures are from `bench/reading`, on 2.5 GB of floats in 25 snapshots. Other work loaded the machine heavily, so trust bytes and processor time, and not seconds.

## What was chosen

- **A slab is named by its content**, and its reader by the member, the time and the view. Dealing in turn is more even, but depends on the job's variables
  and on the count of nodes. Hashing costs slack: the unit test of reading once needs room for 4 snapshots a node, where dealing needed 2.5.
- **The reader sends parts, not stored pieces.** A brick wants a corner of each of its slabs. Sending pieces would have every asker fetch and decode whole levels.
- **Wind has its own channel, and the reader paces it** by what is queued on the link. The asker needs no credit, since it has set the brick's room aside.
  A window at the asker would also have limited the reads in flight, which a store 50 ms away cannot afford.
- **A late request is probed, not repeated.** The reply names the requests that the reader does not know, so a slow disk is waited for, and a lost frame is found.
- **A step that waits does not run the event loop itself.** The thread that stands by does, so a task's stack and guards never hold the loop.
- **A waiting step is let go when its job pauses.** Otherwise a hung filesystem would keep the thread from every other job.

## A wrong guess: that a good eviction rule would do

The cache knows where each asker is, and evicts what lies furthest ahead of the nearest one. We hoped that this would make a limit on running ahead needless.
It did while particles hopped, which kept nodes together. Once particles stayed on their nodes, a log of requests showed them 15 to 20 snapshots apart.

| 4 nodes; times the files were read by one job, and by three at once | 256 MiB a node | 512 MiB | 1 GiB |
|---|---|---|---|
| Eviction alone, particles hop | 1.49; 3.4 | | 1.00; 1.15 |
| Eviction alone, particles stay | 4.6; 14.6 | 2.0; 11 | 3.4; 2.6 |
| The reader holds early requests back, and bricks are large (below) | 1.00 to 1.08; 1.08 | 1.00; 1.00 | 1.00; 1.00 |

Each cell is one run, but for the last row's first, which is 16 of 19. The other three read 1.3 to 1.9 times, while the machine had over four
runnable threads for each core. We take it that nodes were then passed over for not moving, but did not catch it in a log.

The reader decides, since only it knows how much of a snapshot is really wanted. A limit worked out from the field's size would hold back a plume that
reads a tenth of it. Waiting is bounded, since a stale hint or a much slower job must not stall anyone.

## Small bricks can cost three times the time

Bricks of 16³ cells suit dense plumes. With 20,000 particles all over the globe, they doubled the wind on the wire (3.2 GB against 1.6) and the job took
10.9 s against 3.7, nearly all in the event loop. So the plan takes large bricks where particles are in all of those but few in any small one.

## One node read everything

A job that runs alone lets a slab be read by the owner of a brick in it. With whole-level chunks, the middle brick of every slab had the same owner, and
we first took the slow result for a lack of reading ahead. Ten windows ahead changed nothing; the nodes' `rchar` showed it. Such slabs are hashed again.

It did show what one node can do. With 4 threads it took in 1.15 to 1.2 GB/s from nginx with 50 ms of latency, and decoded 1.2 to 2.2 GB/s of deflated floats.

## Fresh memory

Taking a huge page for bricks cost the event loop about a millisecond, and 15% of all processor time in one profile. It is now done on another thread,
while the parts are on their way. Slabs that nobody will come to are still kept until the cache is full, at about a quarter of the cost of reading
deflated files, because a job that is submitted a second later wants them.

We tried huge pages for slabs too. On a virtual machine that hands its free pages back to its host, clearing them took 58% of all processor time, and a first job 9 s for 2.

Giving the slabs back at the end of a job held the event loop for 0.45 s, for 0.8 GB. Another thread now does it.

Slabs of under 128 KiB come from the heap, which kept them after their job. The next job, with larger slabs, then took a node with 256 MiB to 411. The heap is now trimmed, and it peaks at 298.
