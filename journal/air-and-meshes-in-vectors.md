# Mixing, grids, heights and meshes in explicit vectors

These loops were written for g++'s vectoriser, and went scalar when [that was turned off](passes-that-miscompile.md). A step with mixing took 165 ns, of which RK4 was 15. A curvilinear A-grid took sixteen times a rectilinear one.
Levels with a height for each point never had vectors, and took 600 ns or more. All now use `src/base/vectors.hpp`, with the same bits.

Times are `kernel_bench`'s, in processor ns a step, on a shared Xeon under a load of 70 to 130. One program's time there varies by half from minute to minute, with the core's other thread, so runs in turn showed nothing under a tenth.
So rivals ran *at once on one core,* and their ratio then repeats within a few percent. Read the ratios. Nothing was timed on AMD.

| AVX-512; AVX2 | 0.14.0 | Now | Times |
|---|---|---|---|
| `bench/dispersion`'s mixing | 264; 193 | 104; 101 | 2.5; 1.9 |
| With its grid | 292; 407 | 110; 189 | 2.6; 2.2 |
| That on hybrid levels | 458; 371 | 152; 173 | 3.0; 2.1 |
| RK4 beyond 83° | 254; 253 | 56; 100 | 4.6; 2.5 |
| RK4 on 50 of ICON's levels | 975; 878 | 86; 107 | 11; 8 |
| With mixing and a grid | 1,962; 1,917 | 139; 194 | 14; 10 |
| RK4 on 50 of WRF's | 1,615; 1,515 | 242; 317 | 6.7; 4.8 |
| With mixing and a grid | 2,877; 2,728 | 301; 410 | 9.6; 6.7 |
| Mixing and a grid, on hybrid levels on a map | 1,765; 1,637 | 460; 514 | 3.8; 3.2 |
| A-grid, three components | 232; 222 | 37; 87 | 6.3; 2.6 |
| C-grid, likewise | 116; 108 | 27; 37 | 4.2; 2.9 |

The fields with heights are `tests/system/mountains.py`'s, enlarged, with a wind that crosses half a cell a step. Every digest is 0.14.0's. The "now" column also has that hour's work on the visitor's clock.

From `submit` to done on three such cores, against 0.13.0, `bench/dispersion`'s mixing was 2.04 and 1.62 times as fast in two runs, and with its grid 2.17 and 1.95. Reading is much of so small a job. With 1.2 million particles, one run gave 2.0 and 2.3.

## One formula for a number and a register

| Option | |
|---|---|
| Templates outside the loops' namespaces | g++ warns of the ABI and clang refuses, even for a function that is always inlined. A float argument would also have chosen float arithmetic, in silence. |
| A vector copy of each formula | Two hundred lines twice |
| A header of formulas in terms of `Real`, included for a double and again for each set (chosen) | `src/field/real.hpp` |

Short formulas in public or widely included headers are still repeated: xoroshiro, `Sum::of`, `spread_in` and `jump_along`. Tests of bits hold each pair together.
A lambda with no capture has a hidden static form, which lacks the set's instructions, so one that takes a vector needs `[&]`.

`atmosphere.hpp` is compiled by users' compilers too. Its loops take two lanes at a time, which every x86-64 can. Only the draws were worth a call into the engine.

## A height for each point

The definition walks to a level from a guess, so where levels cross, the answer depends on the guess. A lane that merely kept its level would then give other bits.

| Option | |
|---|---|
| Repeat the walk with gathers | About 60 loads a stage, or 120 ns a step by arithmetic. Not built. |
| Keep a level if the guess falls beside it | Over a mountain of 2 km, the guess misses by two or more |
| Mark each brick as it is made | It changes what a brick holds |
| Check that columns rise, a register of them at a time, when a lane first comes there (chosen) | Then every walk ends at one level. Other columns go by the definition, as slowly as before. |

They must rise by more than interpolation can round away: 10⁻⁵ of twice the top, for each term.

The aim was twice hybrid levels on the same grid. ICON's take 1.9 to 2.05 times as long with AVX-512, and **2.1 with AVX2.** WRF's take 1.6 to 1.9 times hybrid levels on a map.
Loads are two fifths of the kernel. The rest is near its count of 400 operations for 16 lanes, since the definition has no fused products and needs four levels.

## Each later change by itself

| | Gain |
|---|---|
| The end of a step uses the walls that its mixing found; no divisions under the lowest level; one root for like lanes (485099d7) | 3 to 7% of mixing, and 1 to 3% on hybrid levels |
| Winds at the same points share their keys and loads, and one look says whether a cell rises (485099d7) | 5 to 7% on ICON's levels |
| Steady heights keep one snapshot (bc643408) | 10%; 7% with AVX2 |
| A lane that leaves a cell of a mesh enters the next unseen, and all such guesses are checked together (d8b3681d) | 9% on WRF. It **costs** up to 3% where cells are seldom crossed. |
| With whole columns, a change of level is no change of cell | 7% of mixing on a map, and 3% on WRF |
| The ground's standard altitude once a step (d130997f) | 6% without a temperature |
| Three draws in one pass, and registers with no lane asked are passed over (36eca559) | 2%; 2 to 7% with AVX2 |

## Not done

- **Passing over particles far above a ceiling.** It looked like a fifth of mixing. But the bits need proof that no gap lies below, and the few lanes left cost as much alone as the vector passes do. By arithmetic it gains 8 ns, and nothing for a release near the ground.
- **One locating for a diffusion's two temperatures** might gain 2 ns. The profile is otherwise flat: no function has over an eighth.
- **One-particle C++ that reads the air** gained only 1.5 to 1.7 times, in single runs (`bench/dispersion/own`'s three). About a quarter of what is left is in the reads' own entry points, probably in mispredicted returns as lanes take turns.
- Spreading rings is now under a twenty-fifth of RK4's time in `bench/rings`, whose job was hardly bound by it before.
