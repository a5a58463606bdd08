# An independent review of turbulence, deposition and footprints

It made its own winds and inventory: isothermal air on ERA5's layout, a wind of 10 m/s, and a strip that emits 5 µmol m-2 s-1. Both studies were written with the manual's keys alone, though the reviewer had read the code by then.
Two jobs were refused on the way: a release without a `name`, and a column with `sigma` but no kernel.

## What was right

| Check | Closed form | Found |
|---|---|---|
| A tower in the mixed layer: flux × time over the strip / air | 2.473 ppm | 2.454 |
| A column | 0.3045 ppm | 0.3042 |
| The tower, as a footprint times the flux, from a layer of 500, 100 and 30 m | 1 | 0.998, 1.004, and 1.02 to 1.06 |
| Where 30 and 100 µm land from 5 km: u ∫ dz / v | 9.697°, 1.151° | 9.705°, 1.150° |
| A shower's deposit, by member and class, and the share over a limit | 269,041 kg | 269,022, which is the reviewer's other radius of the Earth |
| A mixed layer's loss at 1 cm/s, with turbulence and steps of 2 to 60 min | 0.398 left, if the ground did not deplete the air | 0.410 to 0.415 |
| Lognormal sizes | 10 µm, 2.5 | 9.87, 2.49, and no correlation with height |
| 16 µm dust with turbulence, forward against backward | Equal | Within 2% |

So were these:

- The budget over a ridge of 3 km, where masking all that is underground changed nothing.
- Going on with `from`, in the built-in physics and in Python: two halves add up to the whole.
- Fifteen partial depositions from a running cluster, with classes, exceedance and particles that left. Each had the final bits.
- Sums in GRIB 1 and 2, by the hour, from the forecast's start, and across two forecasts. WRF's `HFX` and `RAINNC`.
- The `time` row of `status`: 23.7 s in all, for two threads and 12.2 s.

## What was wrong

| Input | Result | Cause, and the change |
|---|---|---|
| Hourly rain, and steps of 40 min or 2 h | 0.70 of a shower's deposit, or none | Rain was read in the step's middle. Steps are now cut at its snapshots. Its mean would not do, since the loss is not linear. |
| ERA5's `ishf` after `-ds.ishf` | A stable layer for an unstable one: a mean height of 162 m for 489 | xarray keeps `GRIB_centre`, which decided the sign. Outside GRIB the centre can now only contradict, and the job needs `positive`. |
| ERA5's flux under another name, with its false "upward" | The wrong sign | Only ecCodes's short names cast doubt. Its long name and its way of writing units now do too. |
| A sum beside mean winds | Half a period late, and smeared | Any lag was taken to mean that the scalar was dated by its middle. That is now recorded, as a negative period. |
| `periods` for a mean with bounds, beside mean winds | Half a period early | The period was taken to end at that middle. The same change. |
| A C++ physics that includes `dispersion.hpp` through its own header | A footprint without deposition | The source was searched for the header's name. Each `Dispersion` now carries a mark, which the compiled physics holds only if it makes one. A field of the job would be plainer, but changes what is stored. |
| `weight = "decay"`, as a deposition | Labelled as a deposit | It has its own name. |

## What is left

- Without turbulence, dry loss is of first order in the step. At 1 cm/s the simple boundary layer kept 0.46, 0.47 and 0.59 at 2, 10 and 60 min. For 16 µm dust, backward was 13% under forward at 10 min, and 4% at 3 min. The manual now warns of long steps.
- Lagged members' totals need that key, though each member's files give its periods.
- A file whose own `positive` or standard name is false after an edit cannot be told from a true one.
- Heat and stress are still read in the step's middle.

## Resets and diameters

The review left two possible wrong answers. Each rested on a guess of ours.

**A total that is reset, under `periods = "running"`.** Its differences were held to the noise of a rate, 1 mm/h. So three-hourly totals could fall by 3 mm unnoticed, which no packing explains. And the key overruled GRIB's step ranges and CF's bounds, even where those showed the reset.

| Option | Why, or why not |
|---|---|
| Fail at any fall | GRIB rounds each snapshot by itself, so sound totals fall a little in dry cells. |
| Take a fall for a reset, and the new value for the rain | Another guess, which rounding would set off. It misses a reset after which the total is higher. |
| Read every total at `submit` | It finds nearly every real reset, since some cell falls. But it reads a whole variable of every member on one machine. |
| **Chosen:** refuse the key where the files show a reset, and fail the job at a fall of over 0.25 mm | That is two steps of an eighth of a millimetre, the coarsest packing that we expect. It is an amount, since rounding does not grow with the interval. |

What stays on trust is a false declaration, in files without periods, where no particle meets such a fall. Totals of 0, 1, 3 and 4 mm are sound if 1 mm fell in the last hour, and reset if 4 mm did: the bytes are equal.
Time bounds or GRIB's ranges close it, and without any key the job is refused. `test_on_trust_a_reset_total_that_still_rises` shows all three. Totals of heat and stress may fall, so only their files' periods can show a reset.
A reset that falls only in cells which no particle visits does leave a sign, which we do not read.

**Diameters without a density.** Those of a seed file or an earlier job passed, "since they may only be carried along". So ash that went on without its `density` stopped settling, and nothing was said.
Now any diameter but 0 is refused if the physics has the dispersion and no density. A gas may record 0, so that passes. Reading found a third way in: a Python step or default may set `p.diameter`, which `submit` cannot see, so that is checked in the step.
C++ that asks for the diameter itself may have its own law, as before. `"atmosphere"` with no parameter of turbulence or deposition still ignores such a column, as `"rk4"` does, and as it did in 0.13.0.
