# step-16: a loop keeps the wrong last value

- Class: wrong answer
- State: open
- Test: `tests/bugs/step-16-a-loop-keeps-the-wrong-last-value.py`, expected to fail
- Found by: an independent test (step)

**How it showed.** A loop of C++ physics that keeps the last of several choices keeps another, in the AVX2 and AVX-512 builds.

`if (test[j]) factor = other[j] ? 0.5 : 0.25;` is vectorised by g++ 12.2 as a conditional reduction, which gives the wrong
value. The job is done, with wrong records, and `reference` is right. Broken: P2, P199, P309. The control's variable is
`volatile`.

**Cause.** src/physics/compile/compiler.cpp, compiling_options(): the loop vectoriser. -fno-tree-loop-vectorize mends this case.

**Fix.** None yet. The plan is to compile without the faulty passes, and check what the physics gives.
