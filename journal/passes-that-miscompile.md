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
With the bounds checks of lead-12 and the guards of rest-03, it was run on 12,000 other kernels: 2,000 each with g++ 11.3, 12.2, 13.4, 14.4, 15.3 and 16.2, on a machine with AVX-512. None differed.
For g++ 11 that is `TIDEWRIGHT_KERNELS=11000:11100`, and so on.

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

**The later fixes** added no cost that three runs can show. f18a6377 and 86864e58 were timed by the same method, on the same kind of machine.

| Measured, each run | 0.11.0 | 0.12.0 at 86864e58 | Ratio of medians | Ratio above |
|---|---|---|---|---|
| The main job's `slice`, s | 9.88, 10.03, 9.95 | 13.15, 12.75, 11.98 | **1.28** | 1.27 |
| Dispersion with RK4 alone, s | 1.36, 1.37, 1.39 | 1.48, 1.47, 1.40 | **1.07** | 1.03 |
| With mixing, s | 3.35, 3.71, 3.67 | 5.41, 5.82, 5.19 | **1.47** | 1.55 |
| With mixing and a grid, s | 4.28, 4.95, 4.60 | 8.20, 8.07, 7.34 | **1.75** | 1.62 |
| `co2` in C++, ns a step | 20.9, 25.6, 22.0 | 25.6, 24.4, 23.7 | 1.11 | 1.11 |
| `co2` in Python, ns a step | 22.6, 24.7, 23.0 | 29.3, 28.2, 27.9 | **1.23** | 1.19 |

Each median of c30b315a lies within the range of 86864e58's runs. Those two commits were not timed in turn with each other.
The grid's ratio is worse mostly because 0.11.0's median fell from 4.90 to 4.60 s. Over both tables' runs it is 1.69, and that of mixing is 1.53. The runs of RK4 no longer overlap, by 0.01 s.
Every run passed its checks of the answers, and the small check job again had one digest in all six.
