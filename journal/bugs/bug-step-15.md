# step-15: a position is zeroed before it is read

- Class: wrong answer
- State: open
- Test: `tests/bugs/step-15-a-position-is-zeroed-before-it-is-read.py`, expected to fail
- Found by: an independent test (step)

**How it showed.** C++ physics that reads a position and later sets two coordinates to 0 reads the zeros, when it steps in batches.

g++ 12.2 takes the two stores out of the loop over a batch, as calls of memset, and puts one before the loop that still
reads the old values. The repeated steps may notice, and fail the sound job as "not deterministic". Otherwise the job is
done and wrong. Broken: P2, P80, P309. The control's zero is `volatile`.

**Cause.** src/physics/compile/compiler.cpp, compiling_options(): -O2 turns on -ftree-loop-distribute-patterns. This is not
the vectoriser: -fno-tree-vectorize does not mend it, and -fno-tree-loop-distribute-patterns does.

**Fix.** None yet. The plan is to compile without the faulty passes, and check what the physics gives.
