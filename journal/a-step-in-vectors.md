# A step in vectors: 64 lanes, float stages, and a user's own loop

**The problem.** A step of the main job took 60 to 65 ns in 0.8.0, and a prototype took 10 to 12. Half of the step came after RK4: `moved` was a virtual call with a sine and five divisions,
and `Random` refilled behind a branch. The gain had to reach physics that users write, with the same bits on every processor.

## The definition, which 0.9.0 changes once

- **Random numbers.** Philox4x32-10 of (trajectory, step), keyed by the seed, gives the 128 bits that begin xoroshiro128++. The authors of both report that they pass BigCrush; we did not run it.
  The prototype drew straight from Philox. But `uniform()` needs 53 bits, so a block gives two numbers, and the compiler cannot know how many a particle has drawn. Without a branch, each draw would cost a whole block.
  Now a block is made once a step, in a vector pass, and a draw is nine operations with no product. SplitMix64 was the rival, with half the state. AVX2 lacks its 64-bit products, and a job's 2^47 draws would overlap on its one cycle.
- **`normal()`** is a ziggurat, as a pure function of one word. The 3% that miss begin a stream of their own from that word. Box and Muller need no branch, but would have made every scalar loop slower.
- **`exp`, `exp2`, `log`, `pow`, `sin`, `cos`** are series with fused products, within an ulp. Arguments that are not usual go to musl.
- **`moved`** is the same second-order formula as before, with series for its sine and cosine.
- **Stages** are float offsets from the first cell along even axes, float pressures on hybrid levels, and doubles along uneven axes. Slopes are summed as differences from the first, so a steady wind is still exact.
  Interpolation keeps its bits, and so do meshes away from the poles.
- **The polar plane** uses those sines and a series for the arctangent, so that its loops are vectorised.

## Vector functions, and not inline ones

The plan was to make everything inline and free of branches. Instead the functions are declared `simd`, and g++ calls forms that we wrote for whole registers.
- A rare case can stay a branch. Inline, every `moved` would have paid for two arctangents, or been wrong near the poles.
- They can fuse products. Inline, the SSE2 form would have had to do without, or call a slow `fma` for each term.
- The compiler cannot fold them, which was the cause of guest-04. Users' files do not compile them either.
- The price: g++ 12 does not vectorise such a call inside an `if`, nor hoist it from a loop that may end early. And `moved` is two calls, since each returns one register.

## Three forms

The file is preprocessed once and compiled three times at once, to three libraries. In one library, the static constructors of every form would run.
The assembler is told to refuse instructions that could give other bits than SSE2 (`physics/forms.cpp`), and such a physics goes without that form.
The first try passed those macros in a file beside `-pipe`. Every wide form failed, silently, and only a profile showed it. A test now asks that the forms exist.

## One particle

With the answers looked up, the loop stayed scalar: 260 instructions a particle. Reading the rounding mode after each seemed to be a third of that, but leaving it out gained only a fifth.
So the RK4 answer now rides in the `Particle`, beside the arguments that it is for. The compiler sees that `tw::rk4(p, field, dt)` compares each value with itself, and drops the call.
The runner uses that loop once it has seen a physics ask nothing else, and looks again every 256 steps. A wrong guess is still only slow.
Fibers, which would batch any read, were not built: a switch costs about what a scalar read does, and statics would be seen half built.

## Measurements

`bench/kernel/steps`, in processor ns a step, on a Zen 5 virtual machine with a load of 40 to 150 on 32 cores. [The later figures](figures-of-0.11.0-to-0.15.0.md#a-step) have the whole table.
The same run moved by a third from minute to minute, so each change is given beside the rival that ran next to it. Compare only within a row.

| Change | Case | Before | After |
|---|---|---|---|
| Random, `moved` and 64 lanes, with the SSE2 form alone | `co2.cpp` | 93 | 59 |
| The same, with the AVX-512 form | `co2.cpp` | 50 | 29 |
| Those, and kept cells with float stages | `co2.cpp` | 44 | 20 |
| Kept cells with float stages, and 64 lanes | `rk4` | 36 | 19 |
| No reading of the rounding mode | One particle, its own code | 26 | 21 |
| All changes but the answer in the `Particle` | One particle | 76 | 50 |
| With it | One particle | 60 | 22 |
| The polar plane and long moves in vectors | `co2.cpp` beyond 80°N | 288 | 87 |
| All changes, with heights kept by brick | One particle on hybrid levels: three substeps, a height, `exp`, `pow` and a normal jump | 750 | 187 |
| No sorting of a visit (not kept) | `co2.cpp`, dense and sparse | 27.8, 22.5 | 27.1, 23.0 |
| Rare tests as branches and not masks (not kept) | `rk4` | 17.5 | 17.3 |

The gain of kept cells for scalars was not measured by itself.

**The roofline** is 3.6 ns, by the prototype's count of 51 vector operations and 26 loads. The best tenth of our best run took 16, which is 4.5 times that.
RK4 is about 45% of a step, the user's loop 14%, Philox 6%, and boarding, records and the hand-over the rest. The aim was four times 0.8.0's speed; on this busy machine it is 2.6 to 2.9.

## Wrong guesses and failures

- 64 lanes, not the prototype's 128: it put the difference at 0.2 ns, and a mask stays one word.
- `(count + 7) & 56` in the mesh kernels made a full batch of 64 a batch of none. The unit tests have no meshes, so it was wrong for some minutes, until `test_ocean_bits.py` ran.
- Arrays of 64 doubles are copied by `rep movs` under generic tuning, which showed as 1.7 ns a step in a function that only notes which particles are being stepped.
- Prefetching along each lane's path was dropped with the old cells. Visits of 36 particles on cold bricks were 7% slower afterwards, within the noise.
- For one number, our `exp`, `log` and `sin` take 6 to 7 ns where musl takes 4 to 5, and `pow` 19 against 17. They have no tables, which would need gathers in a vector.
- A scheme for a single particle, from a place that nothing foresaw, is about 15% slower than in 0.8.0 on a busy core. It now runs the definition's own code, which has more instructions than the old four-wide form.

## Leads

[A later entry](fewer-instructions-a-step.md) follows the first two.

- Records, boarding and the hand-over are now a third of a step. `record` is called for one particle at a time, and the owner copies each particle three times.
- A stage waits on its own chain: aim, load, blend. Two half batches in turn would overlap those. That could not be judged on a busy machine.
- A one-particle step that reads the field after a random jump still reads alone.

## Which form runs

A physics is compiled for SSE2, AVX2 and AVX-512, and each node runs the widest form that it can. A physics goes without a wide form if that form would change the rounding mode, convert floating point to an unsigned integer with AVX-512, or be over 512 KiB. `reference` runs the SSE2 form.
