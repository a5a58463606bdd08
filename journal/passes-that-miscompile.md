# Nothing is compiled with g++'s vectorisers

**The problem.** An independent test found six ways in which g++ 12.2 miscompiled sound physics under our flags (step-01, 02, 03, 12, 15 and 16). Four lie in the two vectorisers, one in loop distribution, and one needs `-fno-trapping-math`. Plain `-O2` shows two of them, so the product's own code was exposed too, though no wrong result was seen from it.

**Options.**

| Option | Why not, or why |
|---|---|
| Ban single instructions, as `unequal_instructions` does | The wrong code uses ordinary instructions. |
| Judge the wide builds by the plain one | In two of the six the plain build is wrong too, and sampling misses rare errors. |
| Keep the loop vectoriser | It leaves step-02 and 16 wrong. |
| Demand a later g++ | Debian 12 has none. |
| Keep the passes in our hot files, with a test of each against a build without them | Sound, but it is speed work, and is left for later. The Python interpreter would gain most. |
| Turn them off everywhere | Chosen. `TIDEWRIGHT_SOUND_PASSES` is the one list, for the product, the bundle, the wheel and users' physics. |

The kernels that read the field use intrinsics, and stay in vectors.

**The guard.** `tests/differential/test_compiler.py` writes files of 20 random kernels, and compares the SSE2, AVX2 and AVX-512 builds with `-O0`. All four of its files fail on 0.11.0.
It was run once on 2,000 kernels with g++ 12.2, and on 500 each with 11.3, 13.4, 14.4 and 15.3. None differed.

**The cost.** Both versions were built by `make`, and ran three times in turn, with no warm-up, on 32 otherwise idle cores of an AMD EPYC without AVX-512.
The commands are `bench/member/run PROGRAM slice`, `bench/dispersion/run PROGRAM` and `bench/python/run 2 co2`. The runs overlap for RK4 and for `co2` in C++. AVX-512 and many machines were not measured.

| Measured, each run | 0.11.0 | 0.12.0 | Ratio of medians |
|---|---|---|---|
| The main job's `slice`, s | 10.54, 10.12, 9.89 | 12.85, 12.41, 13.14 | **1.27** |
| Dispersion with RK4 alone, s | 1.36, 1.44, 1.39 | 1.43, 1.39, 1.43 | 1.03 |
| With mixing, s | 3.49, 3.70, 3.65 | 5.73, 5.64, 5.57 | **1.55** |
| With mixing and a grid, s | 4.55, 4.92, 4.90 | 8.23, 7.96, 7.69 | **1.62** |
| `co2` in C++, ns a step | 20.4, 21.9, 23.9 | 30.9, 22.2, 24.2 | 1.11 |
| `co2` in Python, ns a step | 23.2, 24.2, 23.4 | 29.8, 27.9, 27.9 | **1.19** |

The commits were f18a6377 and c30b315a. So the figures include every other fix between them; the flags were not timed alone. The dispersion's small check job had the same digest in all six runs.
