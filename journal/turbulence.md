# Turbulence, settling and deposition are one step, in vectors

**The problem.** A new user's study of ash needed sizes, slip, drag, washout and dry deposition written by hand, and got no map in kg m-2. The boundary layer only reshuffled particles.
A one-particle prototype of Hanna's scheme took eight times as long as that, and was only three times as fast as FLEXPART 11.

## The formulas

z is the height, h the layer's depth, ζ = z/h, κ = 0.4 and f = 10⁻⁴/s. u∗ = √(τ/ρ) is at least 0.01 m/s, 1/L = −κB/u∗³ with B = gH/(ρ c_p T), and w∗ = (Bh)^⅓. T and ρ are the field's at the ground.

| | Unstable, h/L < −1 | Neutral | Stable, h/L > 1 |
|---|---|---|---|
| σ_u | u∗ (12 − h/2L)^⅓ | 2u∗ exp(−3fz/u∗) | 2u∗ (1 − ζ) |
| σ_v | σ_u | σ_w | σ_w |
| σ_w | [1.2w∗² (1 − 0.9ζ) ζ^⅔ + (1.8 − 1.4ζ) u∗²]^½ | 1.3u∗ exp(−2fz/u∗) | 1.3u∗ (1 − ζ) |
| T_u, T_v | 0.15h/σ_u | T_w | 0.15h √ζ/σ_u, 0.07h √ζ/σ_v |
| T_w | min(0.15h (1 − e^−5ζ)/σ_w, κu∗z √(1 − 16z/L)/σ_w²) | 0.5z/[σ_w (1 + 15fz/u∗)] | 0.1h ζ^0.8/σ_w |

Each σ gets 0.01 m/s more, and z counts as 0.1 m at least. A step has just over 100 |Δt| max(1.3u∗, 0.7w∗)/h equal parts δ. With W the velocity over σ_w, and ξ a normal number, each is:

    a = (2T − δ)/(2T + δ)      F = dσ/dz + σ d(ln ρ)/dz
    W ← aW + (1 + a) Fδ/2 + √(1 − a²) ξ      z ← z + σWδ (1 + W δ/2 dσ/dz)

`removal_loops.hpp` is short enough to stand for the rest.

**No original paper could be opened.** These were checked:

| | Against |
|---|---|
| The Langevin equation, the profiles, r_a, a gas's r_b, both sums of resistances, the 30 m layer, and A P^B | FLEXPART 9.2's technical note, which cites Thomson (1987), Hanna (1982), Ryall and Maryon, and Wesely and Hicks (1977) |
| The power 0.8 | That note has 0.5. FLEXPART's code has 0.8, and cites Hanna's equation 7.24. |
| A particle's sum of resistances | Also DryDeposition.jl's manual, which follows Seinfeld and Pandis (2006) |
| Clift and Gauvin's drag | Another program's manual. With the slip and the viscosity, it gives FLEXPART 11.2's recorded speeds within 3%, from 0.5 µm. |

**Not checked against any source:** the second form of the unstable T_w and the correction ψ (both Dyer's similarity), a particle's r_b (Slinn's), and this a, which the tests below stand for.
Nor were NAME's scavenging coefficients found, so `washout` has no default. No code was taken from another model.

## Where the first specification was wrong

- **Settling particles were to reflect at the ground, and lose mass at v_d/30 m both ways.** Backward that counts settling twice: rising from the ground already stands for it, and the footprint came out 9% low.
  Forward, reflection heaps particles up near the ground, where they are then taken too fast: with the backward run mended, the two still differed by 7%. And a grain that falls 300 m a step would bounce over the layer.
  Now the speed fades as z/30 m, and forward the mass falls at v_s/30 m. The heaping and the loss cancel exactly, a backward run needs no loss, and the fall has a closed form for any step.
  Absorbing whole particles would be exact too, but fine dust would then deposit in rare lumps.
- **Backward, the weight must follow ρ v_s,** which forward shows as crowding. Without that, a fall of 3.5 km was 27% out.
- **Diffusion above the layer drained air into it,** since nothing came out: its share rose from 52% to 62% in four hours, at 2 m²/s. The top then mirrored from above too, [until slopes were tested](well-mixed-on-slopes.md).
- **The density's slope was the adiabatic one,** which by arithmetic is 7% out across 2 km of isothermal air. It is now read from the field.

## Each test fails without its term

These were tried in a build with a switch for each.

| Taken out | Test | It then gave |
|---|---|---|
| dσ/dz | Well mixed, within 3% in 20 layers | 37, 17 and 157% in unstable, neutral and stable air |
| The density's slope | The same | 11 and 5%; the stable layer is too shallow to tell |
| This a, for exp(−δ/T), and the last term of z | The same | 4% unstable, and 8% stable |
| The horizontal memory | Taylor's variance, within 2% | Under a tenth of it |
| Turning to the wind | A stable puff's shape | 26% out |
| Slip; drag | Settling speeds | 0.35 of it at 0.1 µm; 1.21 at 100 µm |
| The time under 30 m; ψ; impaction | A mixed layer's loss, within 3 or 4% | None; 7% low; too low. The first size chosen did not show impaction, and was changed. |
| The rain's top | Exact loss | Loss above it |
| Deposits as the mass lost, for mass times rate | The budget, to 10⁻¹² | 1.45 of the release |
| The second unstable T_w, for Hanna's own | Prairie Grass: FAC2 0.93, FB −0.02, NMSE 0.06 | 0.71, −0.19, 0.11 |
| No floor under T_w, for FLEXPART's 30 s | The same | 0.32, 0.76, 1.40 |
| The walk | ETEX: 1.02 of FLEXPART's mass under 100 m, and a correlation of 0.945 | 4.5, and 0.69 |

Eight further layers were tried once, from free convection to a gale, with steps of 60 to 1,800 s. They stayed mixed within 3.2%, but for a nearly calm neutral one at 4.3%, where particles hardly move and the noise is greatest.

## The design

- **One step, and not four.** Dry deposition needs the time that the walk spends near the ground, and diffusion must know who is in the layer. Separate steps could be listed in an order that is silently wrong.
- **It is in the engine, once.** The built-in, C++ and Python all call `Field::disperse`. A lone particle takes the vector loops too, so there is no scalar copy to keep in step. Closed forms judge it, and instruction sets judge each other.
- **The walk is in floats,** with its own logarithm, exponential and normal numbers, and no gather. Walkers are packed, and the registers take each part in turn.
- **Horizontal velocities draw no numbers in the loop.** Given the vertical path they are normal, so four moments are carried, and drawn once.
- **A sum is read from the two snapshots in focus.** Shifting it by half its period would have needed a third snapshot's bricks, and would smear one hour's rain over two. The same two reads subtract GFS's overlapping periods, and running totals.
- **A sign needs all its evidence to agree.** ecCodes gives ECMWF's downward flux the standard name "surface_upward_…", so beside its names that word settles nothing.

## Speed

`bench/dispersion/turbulence` ran 100,000 parcels for 60 steps, with a map, in turn on one shared Zen 5 core. FLEXPART 11 (79b5089) had `CTL=10`, `IFINE=4`, heights in metres and `-O3 -march=native`. It finds its own layer, where ours was given 600 m, so the two do not take the same parts.

| Processor seconds | FLEXPART | `reference --fast` | Times, by the medians |
|---|---|---|---|
| A plume from under 300 m | 70, 77, 76 | 4.8, 4.4, 2.7 | **17**; the worst pair 15 |
| Worldwide, to 12 km | 23, 29, 27 | 4.5, 4.7, 3.7 | **6.0**; the worst pair 5.1 |
| 100 parcels | 9.3, 7.6, 6.6 | 0.9, 0.9, 0.8 | |

So the aim of ten is met where particles are in the layer, and missed where one in twenty is. There the step and its walk are under a tenth of our time. The map's sums and fresh pages are over a quarter, and FLEXPART has little turbulence to do either.

In the plume, the step's own arithmetic is a fifth to a quarter. Finding heights, and z at a height, takes more, since a particle changes its layer of the grid at nearly every step, and each change is scalar work.

| Change, by itself | Gain |
|---|---|
| The air at the layer's top from a guessed pressure, and not from z at that height | The search for layers fell from 37% to 18% of ETEX's profile |
| A vector guess at each stray lane's new layer | 6 to 8%, with the same bits |
| That layer also serves the next height | 5% more |

The last two cost the simple boundary layer 3% when they began at 8 strays in a batch. From 28 they cost it 0.5%, and gain 11% on ETEX. Rivals ran at once on one core.
What is left there, about a fifth by the profile, could go if the layer had a temperature profile of its own, and so no levels. Its top would then be up to 1% from the recorded heights, so that was not built.

## Not built

A layer's depth from the Richardson number, and fluxes from profiles: a job that lacks them gives numbers, or is refused. Clouds from their water or humidity, Henry's law, scavenging by size, and meander.
