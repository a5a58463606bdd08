# Clang compiles the step, where it must give g++'s bits

The analysis that this page describes has given way to [a closed set of steps](a-closed-set-for-clang.md). The part on vectors still holds.

**The problem.** [Without g++'s vectorisers](passes-that-miscompile.md), a user's loop over a batch is scalar. It was 19 of the 51 ns of the main job's step.
A prototype had clang 19 stand in for g++ altogether. It gave g++'s digests, but only because its jobs happened not to show where the two differ. A job's bits must not depend on which compilers its submitter has, and must stay those of 0.13.0.

They do differ. `apart(r.uniform(), r.normal())` draws from the right in g++, and from the left in clang. The main job's own `seed` has `450 * random.uniform() * random.uniform()`, whose order C++ leaves open too.

## Options

| Option | Verdict |
|---|---|
| Clang alone, if it is there | No. It changes the bits of sound sources, and refuses some that g++ takes. |
| Run both on some particles, and compare | No. A rare branch escapes, and then the result is wrong in silence. |
| Rewrite the source into g++'s order | No. g++ has no stated order: it folds `-a() + b()` into `b() - a()`. |
| Look for the danger in clang's IR, as a value that lives across a call | No. The IR has lost the expressions, and `f((g(), 1), h())` leaves no such value. |
| libclang | No. It would load 100 MB into `submit`, and it hides the implicit nodes. |
| **Read clang's dump of its syntax tree, and use clang only where nothing is open** | Chosen. The dump costs 0.25 s, beside g++'s work. |

**The rule: g++ is the definition, and clang a short cut.** g++ preprocesses, gives all error messages, and makes the first form, which `reference` runs. Clang makes only `step`, for AVX2 and AVX-512.
Its object is linked beside g++'s, so the constructor, `seed` and `record` stay g++'s, and may be as ambiguous as they like. Any doubt, and any failure of clang, gives the wide forms to g++, as before. `reference --fast` prints the reason.

## What could differ, and why it does not

| | |
|---|---|
| Macros such as `__clang__`, another libstdc++, a header saved meanwhile | Clang reads g++'s preprocessed text. A few macros stand in for g++'s built-ins. That works for the headers of g++ 12 to 15. |
| The order of operands | `ambiguity.cpp` follows all that the step can call, the C++ library included, and sums what each operand may read and write. Two operands in conflict are a doubt. So is any kind of node that it does not know, a virtual or indirect call, a `try`, or a destructor of the user's. |
| Orders that C++17 fixes | They are trusted only for draws within braces. g++ may put off a load, so both sides of `=` count as unordered. |
| Statics | Each object has its own copy. So the step may use only constants that are made from constants, and must not take the address of one whose address other functions take too. |
| Inexact maths of constants | Both get `-fno-builtin-` for each function, and hidden arguments. g++ still folds `const double k = std::sin(22)` with MPFR, which clang cannot: a doubt. So is `pow` of floats, for which each has short cuts. |
| `fmin(0.0, -0.0)` | Clang's own gives another zero than musl's. It gets an inline copy of musl's rule, which also vectorises. |
| Complex numbers, `_Float16`, unions, pragmas, `optimize` | Doubts |
| A negative number made unsigned | A doubt. The banned instructions stay banned too: clang's output goes through GNU `as`. |
| Bounds | Clang lets `a[n]++` and `(a[n]) = x` pass with n one too large, and stops `rows[0] + all`, which g++ lets pass. All are doubts. |
| `long double` | The same x87 instructions. Its inexact functions link with neither. |
| The sign of a NaN; undefined behaviour | Not covered, as between 0.13.0's own forms. Records have one NaN, and repeated steps forgive its sign. |
| Layouts | Both follow the Itanium ABI, but [differ on padding](#an-independent-test). That is a doubt. If they see other sizes, the step stays g++'s too. |

The dump is no stable format. A later clang that prints otherwise should give a doubt, since only known kinds of node pass. Only clang 19 was tried.

**Wrong guesses.** The first plan compiled everything with clang, and would have given the main job to g++ for its `seed`. The second kept a physics object for each compiler, which would have built tables twice.
The first check of addresses looked for an entry point that a macro had renamed, and so passed everything. The test with a pointer into a constant table caught it.
With one bit for all memory, `++p.state.steps * p.position[0]` was a doubt. Numbers that are members, and those in arrays, now have bits of their own.

## Vectors

Clang ignores `gnu::simd`, so the vector forms of our maths are named in its IR, between its front end and its back end. The same pass over the text makes every symbol private, so that the linker never mixes the two compilers' inline functions.
One front end serves both forms. A bounds check is an exit from its loop, so `Batch` now tells the compiler that its size is at most 64.

Times below are of the step's own loop alone, with the field's part left out: the least of 3,000 laps of 64 particles, in ns a step, on a Zen 5 whose other threads were busy.

| AVX2, AVX-512 | `bench/fleet/co2.cpp` | `bench/kernel/droplets.cpp` |
|---|---|---|
| g++ | 17.4, 17.6 | 114, 114 |
| Clang, with masked forms of the maths | 5.1, 2.5 | 39, 35 |
| And a short arc in line | 4.3, 1.9 | 41, 32 |

- **Masked forms.** `if (rain > 0) pow(rain, 0.8)` would send every idle lane down pow's slow way. A wrapper in IR gives those ones, and skips a register with none active. Its gain was not timed by itself.
- **The arc.** `moved_x` and `moved_y` each worked out the same series, and each call spilled every register. `detail/arc.hpp` is now shared by the library and the step. The vectoriser runs after the inliner, so the back end runs twice, and a long arc becomes a cold call.
- **The last lanes.** Batches mostly have 53 to 63 particles. Averaged over sizes from 53 to 64, a vector epilogue of four took AVX-512 from 2.06 to 1.86 ns, and the droplets from 25.7 to 21.9. Folding the tail into masks lost: 2.47, and 6.0 against 3.7 with AVX2. Interleaving by two, and tuning for Zen 3, gained nothing for `co2.cpp`.
- **Scatters.** With AVX-512, clang made `argo.cpp`'s loop of branches twice as slow as g++'s scalar one: 7.6 ns against 3.8. `-mno-scatter` gives 4.1, and takes the droplets from 30 to 26. Forbidding gathers too changed nothing.
- **No draws.** A step that names no `tw::Random` is not given any, which saves Philox. That gain was not timed by itself.

**A miss.** A one-particle step that reads the field after its RK4 stays scalar, since the read is a virtual call that may throw. `droplets_read.cpp` shows it. The next thing to try is a masked vector form of the read itself, by the same means as `exp`. It must not throw, and its fill values must be traced to their lanes.

## Checks

`test_two_compilers.py` has a case for most rows of the table above, and `test_compiler.py` now runs both compilers, in AVX2 and AVX-512.
It was also run on 2,600 other kernels, 100 to a file, with g++ 12.2 and clang 19.1. None differed. The first 2,000 were compiled before the vector epilogue and `-mno-scatter` were added.
**The aim was 10,000, which a busy machine did not reach.** `TIDEWRIGHT_KERNELS=0:500 pytest tests/differential/test_compiler.py` does that many.

## An independent test

A tester who wrote none of this tried about 95 steps against 0.14.0. Nothing got past the check of order. These did get past the rest, and all but the last two are now doubts:

| What | How it showed |
|---|---|
| A base with `Base() = default` | g++ puts a derived class's members in its last padding, and clang does not. The physics' own size was the same, as the objects lay in a vector. `--fast` gave wrong numbers. |
| `[[no_unique_address]]` | Found by comparing layouts alone. Of 900 random families of four classes, 85 had two layouts. 57 had a class of the first kind, and the other 28 had this attribute. |
| A constant made from a later one, or from a template's | g++ works out `std::sqrt(2.0)` beforehand. Clang does so in its turn, so the earlier constant read 0. |
| A `mutable` member of a constant | The constructor filled g++'s copy alone. `reference` did not notice. |
| `std::is_constant_evaluated`, or a copy constructor that changes something | They fold other initialisers, and leave out other copies. |
| `Vec v = all[n]`, with n one too large | g++ stops there, and clang read on. Neither stops `v = all[n]` or `all[n].f()`. |
| A draw or a static that only a `throw` names | The message had 0 and an empty string. Both are now looked for there, though not in what it calls. |
| A hash whose `int` overflows | That is undefined, but common, and 0.14.0's forms agreed. With `-fwrapv` clang agrees too. It is still not promised. |

For four of them, plain `reference` said that the physics was not deterministic, which blamed the user.

The same test compared the rest of this release's speed work with 0.14.0, and found no difference. Each job ran with `reference --fast`, in AVX-512 and in AVX2, and on three nodes with 4 to 24 MiB for wind.

- 54 jobs on real and made-up winds (hybrid levels, WRF, ICON, HEALPix, GRIB, NEMO, POP, ROMS), backward too, with jumps of up to hundreds of kilometres. Their maps differed only in which empty cells are unknown under `"leave"`, as was meant.
- 60 random sets of files, half with a branching Python physics and its records, and 20 random Python programs.
- 190 winds with odd sizes, seams, poles, holes, reversed axes, shards and either byte order. 65 had one absurd value, and were refused in the same words. On 54, a C++ step jumped over the poles and called masked maths.

Unstructured meshes, reduced Gaussian grids and buckets were not tried.

## Whole steps

These are cases of `bench/kernel/steps`, in processor ns a step, with 0.13.0 in turn, on one core of a machine with a load of about 100 on 32 cores. They include the other changes since 0.13.0.

| AVX-512, unless said | 0.13.0 | Now | Ratio of medians |
|---|---|---|---|
| `co2-dense` | 53, 56, 48 | 28, 27, 25 | 2.0 |
| `one-particle` | 51, 67, 58 | 28, 27, 21 | 2.1 |
| `droplets` | 168, 157, 172 | 62, 63, 62 | 2.7 |
| With AVX2 | 169, 157, 152 | 76, 81, 79 | 2.0 |
| `droplets-read` | 268, 220, 255 | 211, 207, 227 | **1.2** |

**The cost.** The first compilation of `co2.cpp` took 3.2 to 4.1 s there, against 2.3 to 2.6, and 4.2 s of processor time against 3.4. Later ones come from the cache.
The longest path is the dump, its reading, and two runs of the back end. A third of a second went on reading the dump, half of it on indexing declarations, of which most are now left out.
