# The last changes of 0.16.0: an independent review

The reviewer wrote none of the code. Every fault below was suspected from the code first, and had a failing test before its fix. The random jobs found nothing.

## Found and fixed

| Input | Result | Cause, and the change |
|---|---|---|
| Rain in `mm.3h-1`, `kg.m-2.3h-1` or `mm (3h-1)` | **9 times the rain** | The last fix knew only a space or a star before the number. These are refused. |
| Two different GRIB sums of one period and one size | **The first was read,** where they had been refused | They passed for GFS's twins, but most packings give every field one size. Twins must now be NCEP's, and begin with the forecast. |
| A sum in `mm/h` whose bounds all have no length | **Rain half a period late,** where it had been refused | Its periods of 0 meant values at their own times. They are now unknown. |
| Sums whose bounds end after their times, with `periods` | **Rain up to a period early** | The key overruled the bounds unseen. It is refused. |
| A station a little above the top level | **0, as if the air were clean** | Only a bound for warm air over low ground was checked, and next to none on WRF, ICON or sigma levels. `submit` now reads the ground and the temperature there. |
| A cancelled job, with no coordinator and two nodes away | Shorter prefixes, with no warning | Only a coordinator told of losses. The client now warns if two nodes are silent, even if those held nothing. |

**The stations' check** stops at the first station with 6.5 km of air above it, so towers usually cost one brick. 100,000 rows near the top added 0.3 to 1.5 s.
Its first form stopped after 500 different bricks, which would not have bounded rows that take turns among a few hundred. It now stops after 200 places.
We did not simply lower the bound to the standard atmosphere, since that misses cold air and every mountain.

## What held

- **173 random jobs** gave the same records, maps and samples in `reference` from before the speed work, `reference`, `--fast` and three nodes. Twelve of them were refused or failed alike on one machine, and were not submitted.
  They had air from 150 to 340 K in steps, zigzags and noise, or none; gaps in it and in the ground; mountains of 500 hPa; 3 to 20 hybrid, sigma or pressure levels in either order; both directions; and low maps beside other maps and samples. One plume each on WRF and ICON did too.
- **Older jobs in C++.** Unfinished jobs of 0.13.0 and 0.15.0, and done ones that had lost their chunks, were not traced. Whole ones were read, backed up and restored. Beside each version's compile cache, a new job had the old digest.
- **Memory.** Four jobs in a row, heavy in wind, particles, records and state, peaked at 326 MiB of 524 allowed, and at 243 of 315. Before free pages were kept it was 331 and 251, though one job rose from 185 to 209. Idle nodes fell to 26 MiB, from 77 to 106.
- **A bucket** 30 ms away gave the digest of local files in six runs: both directions, 16 and 256 MiB for wind, and a kill. We did not count how many strips were read whole.
- **`restore`.** Three at once, while the coordinator was killed, made each job once. Former ids served `read`, `wait`, `verify`, `export`, `plot`, `backup`, `from` and Python, and `read` after etcd was lost. A half-restored job was cancelled, and then restored whole.
- **A cancelled job** was read whole while two holders, or a holder and the coordinator, restarted.
- **24 spellings of a flux's units** gave what they had before.

GRIB archives of equal-sized files, and the new refusals of diameters and snow, were only read in the code.

## Left as it is

- A station may still be above the top level unnoticed: beyond the 200 highest places, in another member, or at a colder time. One whose layer reaches past the top reads too low.
- `outside = "drop"` does not drop a station that the new check finds. The job is refused.
- NCEP's two sums from a forecast's start pass for twins if they have one size. Their values are not compared.
- With no coordinator, a former id is refused, and the new one must be given.
