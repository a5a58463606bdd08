# The stepping kernel: batches of 32 that keep their cells

*This kernel and its arithmetic were replaced in 0.9.0: see [a step in vectors](a-step-in-vectors.md).*

**The problem.** Stepping is most of the main job's time. The yardstick takes about 100 ns for an RK4 step, and the aim was 20-25.
Every result must also have the same bits whatever the brick, the batch or the processor.

**The design.** `field::Sampler` is the definition: one particle, any brick. The kernels are a short cut that either gives the
same bits or leaves the lane undone, and the Sampler then takes that whole step. So the vector code has no slow path in it.
Each lane has its own step number, and is refilled when its particle leaves.

These choices rest on counting instructions, and their rivals were not built:
- Interpolation is by `fma(weight, b - a, a)`, not by a weighted sum. It costs about the same, and a steady wind comes out exact.
- Adding 1.5 × 2^20 to a grid coordinate leaves the cell in a double's upper word and the fraction in its lower.
- On an uneven axis each lane remembers its last cell, and searches only when it leaves that.
- Without AVX2 there are no kernels, and the Sampler does everything. It is right, and slow.

**Measurements.** `bench/kernel/run`, on one core of an Emerald Rapids virtual machine that others kept busy (load 20 to 1,200 on 32
cores). Rivals ran side by side, four times. Figures are ns a step in the best tenth of a run, since medians swung by a half.
Compare only within a row. Bricks have 32³ cells and a halo; a visit has some 900 to 1,400 particles.

| Change | Case | Before | After | |
|---|---|---|---|---|
| Huge pages | vortices, warm | 30.8 | 29.8 | The node has them |
| Loading and reducing in separate passes | vortices, warm | 29.8 | 31.7 | Dropped |
| Each lane keeps its cell, interpolated in time | vortices, warm | 34.2 | 29.8 | Kept |
| | the same with AVX2 | 37.1 | 33.7 | |
| | gyre, warm | 15.1 | 11.8 | |
| 32 lanes instead of 64 | jet, cold | 26.9 | 23.2 | Kept |
| Loading the next 8 lanes while reducing these | jet, cold | 23.2 | 23.0 | Dropped |
| Prefetching each lane's likely next cell | vortices, cold | 27.3 | 27.9 | Dropped |
| | 16³ bricks, 37 particles a visit | 38.3 | 38.8 | |
| Prefetching the whole brick, 16 lines a stage | vortices, cold | 27.3 | 25.6 | Kept, for crowds |
| | jet, cold | 23.8 | 23.9 | |

Keeping the cell works because RK4's second and third stages are at one time and nearly one place, and so are its last and the next first.

**Where it stands.** Best tenth, and median: jet 24 and 28, plume 23 and 24, vortices 27 and 33, gyre 13 and 15, small bricks 47 and 91.
The example of Marrowfield, on the sphere with its random walk, took 69 and 76. So the aim is met only at the best of times.
[Later work](stepping-in-a-cluster.md) timed it with all 32 cores stepping, where prefetching along paths does pay.

**Wrong guesses.** Counting instructions promised 15 ns. But this processor does a vector operation in 0.21 ns and not 0.17, and half of
the kernel's time goes in waiting for the brick's lines to reach the first-level cache.

**Making bricks.** A point costs 0.7 ns for the vortices and 0.9 for the gyre, with the sines hoisted. The jet costs 1.7 to 3.5: it has a
division and some 25 other operations, in doubles so that it rounds to the formula's float. Dividing in a pass of its own changed nothing that we could see.
