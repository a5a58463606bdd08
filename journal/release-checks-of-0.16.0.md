# The release checks of 0.16.0

## What 0.13.0 left behind

| Check | Outcome |
|---|---|
| A folder that 0.13.0 stored: done, cancelled, deleted and unfinished jobs, a grid and seed files | It opens whole, twice in a row. The unfinished job keeps its prefixes and stays paused, as the changelog says. `test_golden_folder.py` keeps it. |
| 0.13.0's README, manual, `examples/` and notebook, run by its own tests on the new program and package | All 47 pass unchanged, with no upgrade step. Pages that speak of other machines are only compiled, parsed, or held against `--help`. |
| `make demo` and `make wheel` in a fresh clone, with a warm compiler cache | Both pass. |
| The tutorial from that wheel, in a new virtual environment | It passes, with its killed node. |

## The scripts that showed bugs

Of the 34 scripts of 0.13.0's open bugs, 32 pass as they are. ops-01b and store-10b never run `begin`, and pass once it is added.

The 375 scripts of earlier bugs were run with `begin` added, on a crowded machine.

| Scripts | Outcome |
|---|---|
| 357 | They pass. flow-03 and flow-05 were still moving at their deadlines, six scripts to two cores, and passed when run alone. |
| 8 that destroy etcd and a disk | The cluster waits for that disk. They pass if `forget --absent` follows 15 s of that message. |
| 7 | They stop at [a refusal of 0.14.0](earlier-scripts-under-0.14.0.md). |
| store-17 | It missed its 90 s, and now takes 36 to 39, where 0.13.0 takes 2 to 5. See below. |
| durable-11, scale-01 | Not run to a verdict. They need a quiet machine. |

**Mending many tiny chunks had become slow.** A disk that has shown damage [reads each new chunk back after 250 ms](ends-without-guesses.md), and a repair had 32 chunks in flight. That allowed 128 a second, and about 130 were measured.
So store-17's 20,000 chunks needed 160 s. The job stays readable meanwhile, and shows as `repairing`. A repair now has 128 in flight, since their bytes have a bound of their own. No test of ours holds that rate.

## Sound input, and messages

AIFS, ICON's GRIB on model levels, ARCO-ERA5's levels and appended Zarr stores give the closed form with no key. GEFS's main files have omega on one level, so they are refused with the line `wind = ["u", "v"]`, and are right with it.
All five were made to the producers' layouts. No real file of these was traced.

The confusing messages that a review of 0.13.0 listed were provoked again. One was left: an empty name in a table of releases got advice about quotes. It is fixed.
Two differences stay. A job file must list the scalars that its Python physics reads, and the refusal names the key. Paths have `lon` and `lat` where grids have `x` and `y`, which programs rely on.
