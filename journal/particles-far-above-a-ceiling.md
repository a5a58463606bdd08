# Particles far above a ceiling are passed over, and go in batches of their own

**The problem.** Mixing, maps, samples and turbulence each missed an aim by a tenth to two fifths. Their profiles were flat: in `bench/dispersion`, no function but RK4 had a tenth.
The largest part was z at the boundary layer's top, at 9% and more with its logarithms, though eleven particles in twelve are above that layer. No bit was to change, and none did.

**The method.** These are four cores of a Zen 5 under a load of 40 to 70, where one program's runs in turn differ by a fifth. So rivals ran at once on one core, three or four times on different cores.
Their ratio then repeats within about 3%. Gains are in user time of `reference --fast`. For AVX2, copies of the programs were patched to choose it, so those figures say little of a real Zen 3.

## A bound on heights

[An earlier entry](air-and-meshes-in-vectors.md) left this undone, since a particle over a gap in the temperature must still end. One pass over the brick now gives its coldest and warmest air, and looks for a gap in its highest means.
Then every height is at least a known multiple of log(ground / z), and a lane needs three products and its ground. The pass waits until enough lanes have asked to pay for it.
A bound from 210 to 300 K is a third too low. One from the lower levels alone would gain about 0.6% more, by arithmetic. A test holds it in air of one temperature, and fails if it is 5% too high.

**A wrong guess.** We took batches to be sorted by z, and the bound gained half of what we had expected. Where a field has a ground, a brick has no bounds along z, so all its particles had fallen into one bin.
Every batch then had a few in the boundary layer, and paid for a whole walk of Hanna's.

## Each change by itself

| Kept | Case | Gain |
|---|---|---|
| Mixing passes over lanes that are surely above its ceiling | Mixing, AVX2 | 5 to 6% |
| Particles line up by z too, within a sample's range: z first, in 8 bins | Worldwide turbulence | 15 to 17% |
| | Mixing, AVX2 | **It lost 5 to 7%,** probably since each row's ground is read eight times |
| So rows come first, in 16 bins, and then z in 16 | Both | Turbulence keeps its gain, and mixing gains 2 to 5% on the old order |
| The built-in's records find their heights by the batch. Its picks had turned that guessing off | Mixing for 3 hours, AVX2 | 5 to 8% |
| A single machine's sums are sorted part by part, and not hashed into a second table | Worldwide turbulence | 4 to 8% |
| Samples' boxes and circles are tried in vectors | Crowded towers; a satellite | 2 to 3%; 1 to 2% |
| Samples use the densities that a map has read | Towers | 2 to 3% |
| And its heights, which the built-in had given by a pick | Towers | 3 to 4% |
| Maps under 6 km pass over lanes that are surely above them | To 500 m, worldwide; to 100 m, from an inventory | 11%; 9 to 11% |

Plain RK4 over a ground took 3 to 10% more user time in the new order on one machine, and 1% less with the system's. On three nodes it took 4 to 10% less. So we know of neither a gain nor a loss there.

| Lost | Outcome |
|---|---|
| Turbulence finds no heights far above its layer (49b63736) | Nothing with a map by height, which loads the same layers a moment later; 2% with no map. Tried again with a low map, it was within the noise |
| Hybrid levels are counted a whole register at a time (61844271) | Nothing; 1% with AVX2. That line has a third of the time of heights, so it probably waits for memory |
| Samples' lists are taken eight rows at a time (e37eaf67) | 1% for towers, and nothing for a satellite |
| A small visit has fewer rows (a48aa61f) | 0.7% of a cluster's profile, and 2% worse on one machine |
| Up to six lanes find z at a height alone, and not two | Nothing |

## The figures

These are of 8fe63655. Only the samples, a plume, and mixing with AVX-512 meet their aims.

| In turn | Before | Now | Times, by medians (aim) |
|---|---|---|---|
| `bench/dispersion/run` on 4 nodes, beside 0.13.0, seconds: mixing, AVX-512 | 5.20, 4.95, 5.55 | 2.45, 2.62, 2.38 | 2.12 (2.1); the worst pair 1.89 |
| With its grid | 7.14, 7.45, 7.15 | 3.88, 3.97, 3.12 | **1.84** (2.2) |
| Mixing, AVX2 | 5.76, 6.14, 5.02 | 3.06, 2.63, 3.32 | **1.88** (2.1); the worst pair 1.51 |
| With its grid | 7.79, 7.95, 7.88 | 4.43, 4.26, 4.36 | **1.81** (2.2) |
| `bench/python/run 2 co2`, beside 0.13.0, ns a step: AVX-512 | 37, 28, 25 | 23, 23, 24 | **1.2** (2) |
| AVX2 | 27, 44, 41 | 20, 30, 28 | **1.4** (2) |
| `bench/dispersion/turbulence --count 100000`, beside FLEXPART 11, processor seconds: worldwide | 28.8, 24.7, 23.6 | 3.0, 4.0, 3.7 | **6.7** (10); the worst pair 6.2 |
| A plume | 86, 72, 79 | 4.3, 3.5, 4.1 | 19 (10) |

In those turns the program from before these changes took 3.4, 3.8 and 3.3 s worldwide, so **runs in turn show no gain there.** Side by side it took 3.6, 3.4 and 4.0, and this one 3.0, 2.6 and 3.4. Fresh pages cost from 0.4 to 1.5 s, as the host pleases.
Side by side on three nodes with AVX2, these changes took mixing from 11.7, 12.0 and 13.7 processor seconds to 10.6, 10.9 and 11.9, and with the grid from 14.5, 16.4 and 16.9 to 12.5, 15.8 and 16.5. Those are sorted, and not pairs.

| Side by side, processor seconds | Before | Now | (Aim) |
|---|---|---|---|
| What 100,000 soundings of 20 levels add to [the short job of 5 s](footprints-times-fluxes.md) | 18, 16, 16% | 11, 16, 12% | (20%) |
| What 596 towers in the source regions add, hourly | 28, 26, 27% | 14, 18, 13% | (20%) |
| One-particle C++ with three branches, `exp` and `pow`, beside 0.13.0, AVX-512 | 4.1, 4.5, 4.7 | 2.3, 2.4, 2.5 | **1.87** times (2) |
| `smoke.cpp`, which reads the air, for 3 hours | 5.3, 6.6, 5.5 | 3.8, 4.6, 3.9 | **1.40** (2); 1.55 in user time |
| Half of `every-step` in Python, on three nodes | 16.8, 15.1, 15.0 | 13.0, 13.1, 12.4 | **1.16** (2) |
| Half of `spray`, likewise | 11.5, 12.6, 11.0 | 10.1, 10.2, 9.6 | **1.14** (2) |

The samples' tables were made anew. The 57% of that entry did not come again, and may have been the noise of runs in turn.

## What stands in the way

- **`co2` in Python cannot reach 2 with these bits.** RK4 is the same kernel as in 0.13.0, and was already half of its step: 8,440 samples of about 17,000 with AVX2. Now it is three quarters, and the interpreter a twelfth.
- **Mixing** on a cluster takes 9 times RK4's kernel, and plain RK4 already 5 to 6, in reading, fresh pages, wake-ups and etcd. What mixing adds, in hundredths of that kernel: random numbers 65, two temperatures 47, the diffusion's own arithmetic 37, z at a height 45, the layer's depth and CAPE 29, and moving 19.
  One locating for both temperatures would gain about 2%, and needs a new kernel.
- **A grid** adds 4 more. Heights are 0.9, a density 0.2, finding cells and adding in lanes 0.7, and tables, sorting and compression about 1.2.
- **Worldwide turbulence** is too short a job to be bound by its steps: 100 parcels take 0.9 s of the 2.5 that the aim allows. The system has 15 to 30% of the profile, ecCodes 12%, the map's deflation 6%, and the walk 3%.
- **Short lives and frequent records** have RK4 at a tenth, and the interpreter at a fiftieth. The rest is [copies and fresh pages](short-lives-and-many-records.md).
