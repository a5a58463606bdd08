# Physics is a guest: workers, and no tricks

**The problem.** An independent review ended jobs `done` with wrong numbers, using ordinary physics and no fault at all. A `static` kept what it saw in a hidden
step on a made-up field. An exception, thrown through a field read when a brick was absent, left a cache half built. Threads shared statics. One job's overrun
changed another's bits. Each cause was a trick that we played on the user's code because it ran inside the node.

| Option | For | Against |
|---|---|---|
| Mend each case inside the node: a copy of the library for each thread, and so on | No hand-over | A stray write still reaches other jobs, and the next trick is not yet found |
| A child process, with a round trip for each visit ([tried before](guarding-physics.md)) | Isolation | 35-43% more processor time |
| **Worker processes, with a round trip for each task** | The same, and about 1,600 lines of turns, stacks, heap and fences go | One-particle steps that move before they sample lose their turns |

## What it costs

Alternately against 0.3.0, on a machine that others kept busy, so only processor time means much. Two or three runs each.

| Processor seconds of the nodes and their workers | 0.3.0 | Workers |
|---|---|---|
| The main job's physics, in batches, on files: a million parcels for a day, 20 steps a visit, 2 nodes of 3 threads | 22.3-24.2 | 23.7-25.0 |
| `jet-single` to time 2, 6 nodes | 22.8, 28.8 | 22.1, 25.4 |
| `jet-batch`, likewise | 20.7, 21.7 | 22.7, 26.6 |
| The jet with a one-particle step that moves first, and has RK4 by hand | 44.4, 46.9 | 112, 114 |

A profile of the first puts the hand-over at about 4%: 1.3% in the workers' system calls, 0.8% in checking, 0.5% in grouping, and the copies.
Without the precompiled header a first submission takes 0.2-0.3 s longer, and running the preprocessor to name the cached library adds 0.07 s to each.

## Choices within it

- **Outcomes are written in place.** Particle i's outcome overwrites particle i, with its destination beside it. So no particle can be lost or doubled, and checking is one pass
  against the node's own copy.
- **Workers belong to the job, not to a stepper.** A node keeps up to 2.5 tasks for each thread, but needs only one worker for each.
- **Huge pages.** Shared memory gets none by default, which counted against the first child. `MADV_COLLAPSE` gives them anyway: 256 MiB took 511 ms, and 517 ms as private memory.
- **A forbidden call fails the job, and does not return an error.** `std::ifstream` fails in silence, and a physics that fell back on a default would be `done` with other numbers than `reference`.
  The filter is the kernel's own table, of about forty calls. libseccomp would add a library to load in every command, or an LGPL archive to link.
- **The filter comes before `dlopen`,** since global initialisers run inside it. The loader's one `open` is answered by the signal handler, with a descriptor opened beforehand.
  Our first version used the descriptor that all workers inherit, and the second worker read from the first one's offset.
- **A fill value reads as NaN.** Before, it was a throw, or zeros in a batch, and both are tricks. But files written for 0.3.0 never expected a NaN: they may index with it, loop on it, or cache it.
  Such a step is to be undone anyway. So if it crashes or spins, the task is redone in a fresh worker without that step. To catch a cache, the step is repeated, and if the repeat meets no fill value the worker is dropped.
- **The check between processes stays, on the true field.** It catches a generator seeded by the clock. The few small bricks that particle 0 first reads travel with the job.
  Asking the node for them would have made every node fetch one brick of member 0.
- **A kill is told from a crash** because a confined worker cannot signal itself, but for `abort`, and writes its last words to shared memory. A pause is told from a hang by the process's state.
- **States are no longer compared between runs.** An empty `std::optional` holds whatever was on the stack, and no compiler flag or built-in clears it in general.
  So chunks are told apart by their records and positions, and States have a checksum of their own. Within a worker, a State that has no union is still compared.
- **The reference is plain:** its own loop, one particle at a time, with the scalar sampler. It costs about 500 ns a step, against 23 with `--fast`, and every test of bits now holds the batches against it.
  It still shares the calls into the physics, the seeding, the edges and the reading of files.

**What we got wrong.** We expected the per-particle copies to be the cost. They hardly show. The dear thing is a read far from the particle, at a round trip for each brick:
the tests of far reads took four times as long, until a worker could keep 256 small bricks in hand.
