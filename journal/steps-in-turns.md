# One-particle steps take turns at their reads

**The problem.** `ash.cpp` took three times as long as `ash.py`. It reads the air after a random jump, where no guess reaches, so each read was made alone. Two new physics, smoke and pollen, had the same gap.

## Options

- **Quicker lone reads.** A height is a chain of logarithms, divisions and loads, and the profile showed nothing to remove.
- **Run the step again for each read,** with the earlier answers known. Smoke has eight reads, so its own code would run four or five times over.
- **A stack for each lane (chosen).** [We had turned this down](a-step-in-vectors.md), since a switch costs as much as a read, and statics would be seen half built. The first holds for a wind, but a height costs several times more.

## Why nothing can notice

- The object file is read before it is linked. Any writable section, or any call that is not known to keep no state, rules turns out.
- Each lane has its own object, so `mutable` members stay private. If those take over 64 MiB, or 50 ms to make, they are dropped for good.
- The stacks grow as the worker's own does, to the same limit. No lane gives way while it handles an exception.
- After an exception the batch is undone and stepped in the old way. Fill values and bad arguments are left to the lone read, which says what they mean.

Both ways are timed, and turns stop while they are slower. The bits do not depend on that. Sanitized builds have no turns.

## Measurements

User seconds for 150,000 particles and 120 steps with their grid, on three crowded cores with AVX-512. Digests were equal.

| | Before | After |
|---|---|---|
| `ash.cpp` | 16.1, 15.4 | 10.9, 11.3 |
| `smoke.cpp` | 20.4, 20.2 | 12.9, 11.7 |
| `pollen.cpp` | 17.5, 19.0 | 7.6, 7.8 |

Against 0.8.0, in one pair of runs each, the wall time fell from 23.5 s to 3.7, from 26.9 to 3.6, and from 13.3 to 3.4.

We had guessed that turns would gain three times. The user's own code stays scalar, and is now a quarter of the job. Python is still faster.
Ash at first gained nothing: its RK4 step was foreseen, so it was taken by the loop that watches for nothing else.

## Leads

- A static that is written only while the library loads could be allowed, by comparing the library's data.
- `record` still runs whole for a grid, through a virtual call for each column.
