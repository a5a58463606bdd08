# step-12: AVX-512 code takes the wrong element

- Class: wrong answer
- State: open
- Test: `tests/bugs/step-12-avx512-takes-the-wrong-element.py`, expected to fail
- Found by: an independent test (step)

**How it showed.** On nodes with AVX-512, C++ physics that fills eight doubles from another eight takes one from the wrong place.

Here `rate[3] = amount[6] * light` is worked out from `amount[2]`. The job is done, with wrong records, and `reference`,
which runs SSE2, is right. The repeated steps do not notice, since they run the same build, nor does the trial, since
the first step is at night. Broken: P2, P199, P309. The control's `light` is `volatile`.

**Cause.** src/physics/compile/compiler.cpp, compiling_options(), and forms.hpp: g++ 12.2's basic-block vectoriser, with
-mprefer-vector-width=512, makes a wrong shuffle. -fno-tree-slp-vectorize mends this case.

**Fix.** None yet. The plan is to compile without the faulty passes, and check what the physics gives.
