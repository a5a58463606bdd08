# negative-count: an unrepeatable physics can leave a negative count

- Class: wrong answer
- State: open
- Test: none; it has not been reproduced
- Found by: a reading of the journal of 0.16.0

**How it could show.** A recount takes away the terms of steps that were counted twice, by taking those steps again. If they then end in other cells, [a count can fall below zero](../promise-checks-of-0.15.0.md).

**Cause.** The steps differ between runs, and the sampled repeat has missed that. A job's two compilers could be such a cause only on a cluster of mixed processors, and [no longer can](../a-closed-set-for-clang.md). A physics that reads the clock still can.

**Why it stays open.** No fix has been tried. A reader could refuse a negative count, but the same fault more often leaves a wrong positive one.
