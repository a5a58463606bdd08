# Stepping threads run the event loop

*Since 0.9.0, nodes of four threads or more have [network threads, and more heaps](network-threads.md).*

**Problem.** A node of one thread has one core. A separate thread for messages would interrupt stepping at every frame, and a task is only
about a millisecond long.

**Choice.** Whichever thread is between tasks takes a baton and runs the loop. Meanwhile frames wait in the kernel's buffers. A stand-by thread
runs the loop if no one has for 25 ms, so that slow physics does not silence a node. For one thread this rests on reasoning; for eight, see below.

**What went wrong with 8 threads.** The first version made each thread wait for the baton after each task. On the vortices, 4 nodes of 8 threads
spent 34 thread-seconds each at the baton and 29 stepping, although the loop's own work was about a ninth of the processor time. Now a thread
that finds the baton taken leaves its task on a shelf and takes a ready one, and tasks are longer on nodes with more threads (62bb30a).

| To time 6, 32 shared Intel cores, one run each | vortices | jet |
|---|---|---|
| 4 nodes of 8, waiting for the baton | 8.8 s | |
| 4 nodes of 8, with shelves | 6.2 s | 5.7 s |
| 32 nodes of 1 | 7.3 s | 6.0 s |

The nodes of 8 had 512 MiB of field memory, the same in all. With 64 MiB each the jet took 6.2 s, and loaded the field 16 times.

## The loop is what limits a node of 8 threads

On `marrowfield` the loop was busy for 6.8 s of 7.9, and the threads stepped a third of the time. So sealing became a task, and so did interleaving a
brick; see also [what a record costs](the-cost-of-a-record.md). Then three ways to run the loop were compared (c5fc03c has all three, 8c3d34f keeps one).

| 4 nodes of 8, 512 MiB, a quiet AMD machine, one run each | jet | `marrowfield` |
|---|---|---|
| Whoever is between tasks takes one turn | 21.0 s | 16.0 s |
| **The same, but it keeps the baton while tasks come back** | 19.4 s, 18.1 s | 16.0 s |
| A ninth thread for the loop | 19.7 s | 15.4 s |
| 32 nodes of one | 20.6 s, 20.6 s | 17.0 s, 15.0 s |

On a shared Intel machine, half of `marrowfield` took 10.1, 8.0 and 7.7 s in the same three ways. The last two cannot be told apart, so we kept the one that needs no second mechanism.
At 0ebda1e the jet took 17.9 s against 18.9 for 32 nodes, and `marrowfield` 13.1 s.

**Memory.** The jet peaked at 740 MiB, where 608 is allowed. Most of the excess was a heap for each thread: the loop moves among them, so each grew to hold its peak.
With one heap the peak was 623 MiB, but threads queued for its lock, until the bins were handed from task to task. mimalloc, preloaded, made the loop a fifth faster
on `marrowfield` but raised the peak and tripled the page faults; we left it. The last step is a trade and no saving: each further thread takes 4 MiB from the field memory, up to a sixteenth. The peak is now 591 MiB.

**Left alone.** The loop is still serial, and four fifths busy on `marrowfield`, two fifths of it in the homes. Such a job peaks at 692 MiB (it was 1,000), since a node is home to 300,000 particles.
A machine with more than 8 cores should run several nodes. [A later look](eight-threads-on-files.md) lightened the loop, and found another cause.

## When 31 nodes share a core

1,000 nodes on 32 cores took 35 s for the vortices to time 3, with 15 million messages: 100 frames a node for each hop of its particles. Every
frame woke a process with cold caches, which stepped a few particles and sent more frames. Messages grew to fill the processor.

Now a node that shares its core naps before it looks at its sockets, for about as long as the others need for a turn each. Together with
slower results, fewer legs and more direct streams, that gave 3.6 million messages and 28 s to time 4, on a host that was losing 40% of its
time to others. A nap of 12 ms instead of 31 did not finish in 40 s.

We thought of making the nap follow the node's own use of the processor. That would hold a hot node to a 31st of a core, so the nap is fixed.
