# Stepping threads run the event loop

**Problem.** A node of one thread has one core. A separate thread for messages would interrupt stepping at every frame, and a task is only
about a millisecond long.

**Choice.** Whichever thread is between tasks takes a baton and runs the loop. Meanwhile frames wait in the kernel's buffers. A stand-by thread
runs the loop if no one has for 25 ms, so that slow physics does not silence a node. We did not build the separate thread; this rests on reasoning.

**What went wrong with 8 threads.** The first version made each thread wait for the baton after each task. On the vortices, 4 nodes of 8 threads
spent 34 thread-seconds each at the baton and 29 stepping, although the loop's own work was about a ninth of the processor time. Now a thread
that finds the baton taken leaves its task on a shelf and takes a ready one, and tasks are longer on nodes with more threads (62bb30a).

| To time 6, 32 shared Intel cores, one run each | vortices | jet |
|---|---|---|
| 4 nodes of 8, waiting for the baton | 8.8 s | |
| 4 nodes of 8, with shelves | 6.2 s | 5.7 s |
| 32 nodes of 1 | 7.3 s | 6.0 s |

The nodes of 8 had 512 MiB of field memory, the same in all. With 64 MiB each the jet took 6.2 s, and loaded the field 16 times.

**Left alone.** The loop is still serial, and at 8 threads it is about half busy. A larger machine should run several nodes.

## When 31 nodes share a core

1,000 nodes on 32 cores took 35 s for the vortices to time 3, with 15 million messages: 100 frames a node for each hop of its particles. Every
frame woke a process with cold caches, which stepped a few particles and sent more frames. Messages grew to fill the processor.

Now a node that shares its core naps before it looks at its sockets, for about as long as the others need for a turn each. Together with
slower results, fewer legs and more direct streams, that gave 3.6 million messages and 28 s to time 4, on a host that was losing 40% of its
time to others. A nap of 12 ms instead of 31 did not finish in 40 s.

We thought of making the nap follow the node's own use of the processor. That would hold a hot node to a 31st of a core, so the nap is fixed.
