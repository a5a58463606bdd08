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
