# step-03: an integer becomes minus zero

- Class: wrong answer
- State: open
- Test: `tests/bugs/step-03-an-integer-becomes-minus-zero.py`, expected to fail
- Found by: an independent test (step)

**How it showed.** On a cluster, `double(int(x))` is -0.0 for x between -1 and 0, where C++ and `reference` give +0.0.

The job is done, with other records and another digest than `reference`. atan2, a division or copysign make the
difference large: here a bearing is -pi for +pi. Broken: P2, P199, P309. The control's integers are `volatile`.

**Cause.** src/physics/compile/compiler.cpp, compiling_options(): under -fno-trapping-math, g++ 12.2 turns the two
conversions into one trunc() where the processor has that instruction, so in the AVX2 and AVX-512 builds only.

**Fix.** None yet. The plan is to compile without the faulty passes, and check what the physics gives.
