# guest-04: `step` is compiled twice, so a cluster's bits differ from `reference`

- Class: wrong answer
- State: fixed
- Test: `tests/unit/physics/bits_test.cpp::Bits.DoNotDependOnWhatTheCompilerInlines`, `tests/unit/physics/bits_test.cpp::Bits.OfWideVectorsThatArePassedToAFunction`, `tests/system/test_compiling.py::test_a_grid_sums_the_very_values_that_are_recorded`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** A function with `std::pow` on floats gave 517 of 2,000 trajectories other bits on a cluster. A physics that passed
32-byte vectors crashed there (guest-10, the same cause).

**Cause.** Nodes with AVX2 ran a second copy of `step` with everything inlined. There the compiler saw constants and folded them, and passed
wide vectors in another way. `record` had such a copy too, for grids, whose sums could then differ from those of the recorded values.

**Fix.** Both copies are gone. The one that remains is the one that `reference` ran.

**Cost.** A physics' own loops no longer use AVX2; the engine's kernels still do. On a busy machine, C++ steps took up to about a quarter
longer, which is near the noise, and the built-in `rk4` did not change. A grid with a weight now calls all of `record`, which was not timed.
