# step-01: rounding to float is dropped

- Class: wrong answer
- State: open
- Test: `tests/bugs/step-01-rounding-to-float-is-dropped.py`, expected to fail
- Found by: an independent test (step)

**How it showed.** C++ physics that rounds two neighbouring doubles to floats keeps the unrounded values, in some builds only.

`double(float(x))` loses its rounding wherever g++ 12.2 packs two or four such conversions into one vector: it then takes
the pair of vector conversions for no change. Which statements it packs differs between the SSE2, AVX2 and AVX-512
builds, and between `step` and `step_ahead`. So a done job has wrong values, or other bits than `reference`, or a sound
job fails as "not deterministic". Broken: P2, P199, P309. The control passes each float through a `volatile`.

**Cause.** src/physics/compile/compiler.cpp, compiling_options(): -O2 -ftree-vectorize leaves the basic-block (SLP)
vectoriser on. -fno-tree-slp-vectorize mends this case.

**Fix.** None yet. The plan is to compile without the faulty passes, and check what the physics gives.
