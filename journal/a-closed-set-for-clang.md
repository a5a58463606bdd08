# Clang gets a closed set of steps

**The problem.** [The second compiler](a-second-compiler.md) read clang's syntax tree, and looked for anything that the two compilers might take differently.
That is a deny-list over all of C++, and each independent test found more: [a raw string](bugs/bug-air-01-rows-of-a-raw-string.md), [an array reference](bugs/bug-air-02-an-array-reference.md), [a bit-field](bugs/bug-air-03-a-bit-field.md).
Undefined behaviour and the sign of a NaN were [never covered](bugs/bug-clang-forms-what-the-check-left-out.md), and printing the tree [could take minutes](bugs/bug-roll-01-a-large-state.md).

## Options

| Option | Verdict |
|---|---|
| Three more cases in the analysis | No. The next test would find a fourth. |
| An allow-list of the tree's nodes | No. It is clang's reading of a text that we had edited, in an unstable format, and as slow as before. |
| Delete the second compiler | Sound, but the main job's step would take about 15 ns more. It is what to do if the set below ever gives other bits. |
| **A grammar of g++'s own tokens, for the whole file** | Chosen. About 450 lines replace 890, and no compiler runs to check a file. |

`simple_step.hpp` has the grammar. A file outside it has all its forms from g++, and `reference --fast` says at which token it left the set.

## Why each rule gives the same bits

| What could differ | Why it cannot |
|---|---|
| The text | g++ also preprocesses a file that only includes `physics.hpp`. The user's output must begin with just those lines, so no macro, pragma or other header has changed ours. Clang gets those lines, and then the user's tokens, with spaces between. |
| The tokens | Digraphs, character literals, escapes, raw strings and directives are outside the set. So no token spans lines, and no brace can hide. `--` is one token, and is in no rule. |
| What a name means | The file declares one struct, its State, and numbers. There is no helper, overload, base or operator, and no name may hide another. |
| Order of evaluation | A draw is the only side effect within an expression, and each has one at most. The three elements of a jump may each have one, since braces fix their order. |
| Uninitialised values | A local is a constant, and has no value within its own initialiser. Members are bytes that g++'s code has left in memory, and any 8 bytes are a double. |
| Overflow, conversions | The only integers are the loop's index, which no sum can name, and literals of 9 digits at most. Every operation has a double on one side. |
| Indexes | An axis is 0, 1 or 2. A lane is the index of `for (int i = 0; i < batch.size; ++i)`. There are no arrays or pointers. |
| Layout | A State has up to 16 doubles. The physics has doubles, ints and bools, of which the step may read the doubles. |
| Rounding | `+ - * /` and `sqrt` are IEEE's, and are never fused. `exp`, `exp2`, `log`, `sin` and `cos` are calls of our own library, and take only doubles, so neither compiler works one out. |
| A NaN's sign and payload | They may differ, but nothing can see them. No operation of the set does. `record` is in the set too, and stores one NaN. The engine's scheme comes before the step's first sum. A message prints `nan` with no sign. |
| The constructor and `seed` | Clang never sees them, and they run first. They may hold anything but assembly, attributes, built-ins and `extern`. |
| Versions | g++ 12.2 with clang 19.1 only. To add a pair, run the random steps below with it. |
| Time | A file has at most 2,000 tokens, and its step 500. |

**Left out on purpose.** `fabs` and `?:`, since g++ 12 makes `0.0 - x` into `-x` where it knows that x is not -0, which gives the wrong zero. `pow`, since it can tell a signalling NaN from a quiet one. Any `if` but one that stops the particle, so that no number depends on how a branch becomes a selection.

**The sampled repeat is g++'s.** A worker takes about one step in a thousand again, and now does so with the step of g++'s first form, which was in the library already. So a fault of clang's fails the job, if a sample meets it.

**A wrong guess.** The repeat at first failed a sound random step. One compiler had quieted a signalling NaN and the other had not, and the comparison forgave only the NaN that arithmetic makes. A State in the set has only doubles, so there any two NaNs now agree.

## Checks

`tests/unit/physics/simple_step_test.cpp` holds the boundary, and `tests/system/test_simple_steps.py` the whole program.
`tests/differential/simple_kernels.py` writes random steps in the set, on zeros of both signs, subnormals, infinities and NaNs, with jumps on a plane and on a sphere. 80 of them, on 400 or 1,000 particles, had the bits of `g++ -O0` in AVX2 and in AVX-512.
Outside the program, 11,688 expressions of the set, with each operator beside each awkward literal, gave the same bits from both compilers for 196 pairs of values. `0.0 - fabs(0.0)` did not.

## The cost

Of the 28 C++ physics in `bench/` and `examples/`, five keep clang: `fleet/co2.cpp`, which is the main job's, `kernel/co2_one.cpp`, `python/kernels/plain.cpp`, `workloads/jet-batch.cpp` and `workloads/jet-single.cpp`.
The others stay with g++, among them `marrowfield/co2.cpp`, for its float and its bool, and `kernel/droplets.cpp`.

Cases of `bench/kernel/steps` with AVX-512, in processor ns a step, taken in turn on one core of a machine with a load of about 50 on 32 cores:

| | 0.16.0 | Now |
|---|---|---|
| `co2-dense`, the main job's step | 27, 18, 15 | 16, 21, 20 |
| `one-particle` | 21, 21, 15 | 28, 18, 23 |
| `droplets`, now g++'s | 59, 56, 58 | **134, 137, 139** |

The first two differ by less than the noise. Steps of nearly 500 tokens, made of jumps, draws or stops, compiled and ran in under 2 s.
