# Footprints times fluxes, the air of WRF and ICON, and maps so far

A new user had to put a flux on a footprint's cells by hand, could not find the receptors' names, was refused a footprint on WRF, and could see no map until a job was done.
`tests/system/test_{flux_products,air_on_heights,partial_grids}.py` hold the cases below.

## Where the flux is multiplied

| Option | Against |
|---|---|
| At each step, on the nodes | The map must be pinned and reach every node. Another prior means tracing again. |
| In Python, with xarray | The command line lacks it, and units, signs and periods would be read in two places. |
| At export, by the reader that releases use (chosen) | The flux is only as fine as the footprint's grid. |

Each of the map's cells is shared out by area, and each record by time, so a flux keeps its mass. Rows arrive on several threads. Each is first put on the grid's columns, and the rows are joined afterwards, so the bits never differ.
Records are held 256 MiB at a time, from the last back, as the bins are traced.

A mean over a bin loses the daily cycle's covariance with mixing, so bins longer than the flux's records get a warning. The lowest layer must be of heights from 0: a layer of pressure is partly underground, and halves the answer in silence.

Classes get the releases' names only where they are known to be the releases: under `"atmosphere"`, or where a footprint's records show it. A physics may record anything as `source`.

## The air on levels of height

| Option | Against |
|---|---|
| The standard atmosphere | Up to 10% out, in silence |
| The slope of the pressure alone | It is zero below the lowest level, where footprints are made. |
| Reading `P`, `PB` and `T` whenever WRF is recognised | Three more variables for every job, and other bits for jobs that mix |
| Keys for the pressure and the temperature (chosen) | They can be named wrongly. |

WRF's `P` is a perturbation and its `T` a potential temperature less 300 K, so wrong names are likely. One check at `submit` covers most: in five columns, the pressure must fall by the weight of the air, within 10%.
`PB` alone would pass that, so WRF's pair is in the table of producers.

Density alone was not enough. Mixing on these levels was even in height, which is not even in mixing ratio: in a layer of 2.5 km, the lowest air would hold 15% too little.
Where the air can be weighed, a jump is now kept by Metropolis' rule, and a place in the boundary layer by rejection. Both are exact for any step, and the same backward. Convection came with that.

## Forward against backward

A sheared wind along a ridge, a flux that varies in place and time, and two towers, after two hours. The table has footprint × flux over the forward sample, less 1.

| Particles, forward and for each tower | Noise | WRF | ICON | Hybrid levels |
|---|---|---|---|---|
| 80,000 and 6,000, as in the test | 2.3%, 2.5% | 5.0%, 4.8% | 4.9%, 5.6% | -0.5%, -2.0% |
| 1,600,000 and 100,000, with another seed | 0.5%, 0.6% | 0.0%, 1.1% | 0.1%, 1.0% | 0.8%, 1.2% |

We took the first row for a bias on heights. It is one draw, which WRF and ICON share. What is left is about half a step in sixty: what is released at the run's last moment takes no step, so no sample counts it.
The flow had to be one that conserves mass. The tests' usual flow over mountains does not, and there the two directions need not agree.

## Maps so far

A leg's sums are sealed only once they balance, so a stored leg is final. The client finds the legs that every shard has, and reads those whole or fails.

- **It exports a job that ends at the last complete bin,** with the cells renumbered. So no writer knows of partial grids, and a new quantity works at once.
- **Prefixes would not do for the losses.** A silent holder shortens a prefix, and a particle that was lost would then leave false zeros. So the particles' shards must have those legs too.
- A loss after the last bin is left out, or it would be counted in that bin.
- A footprint's classes are refused unless they are the releases of `"atmosphere"`. For others, only the last records tell what to divide by.

By hand, the CO2 example ran on four nodes through two pauses and a kill, while it was asked for partial grids and samples. All 20 had the bits of the finished job's, and the slowest took 3.1 s.
Members go in waves, so until the last has begun only `--member` gives anything.

## At size

All on one core of a busy machine, and once unless it says otherwise.

| | Time | Memory | Against an independent sum |
|---|---|---|---|
| Releasing a million particles from a month at 0.1°, hourly (one deflated day, listed 31 times) | 98 s | 424 MiB | 4e-16 |
| That month times the footprints of 3,000 receptors, with 16 million cells, from three nodes on the same core | 53 s | 495 MiB | 5e-14 |
| Those footprints as Parquet | 18 s | 170 MiB | |

What 100,000 samples add to the processor time of `reference --fast`, reading their table included. The job is one member of the CO2 example, with the simple boundary layer.

| Particles, and the time without samples | A satellite, with 20 levels | 596 towers in the source regions |
|---|---|---|
| 100,000, 5 s; three turns | 29%, 57%, 22% | 23%, 48%, 37% |
| 400,000, 19 s; two turns | -1%, -3% | 8%, -8% |

So the fifth that is allowed holds for the larger job, within the noise, and not for the smaller. There the samples' own functions are 12% and 10% of a profile, with building their index.

**Two finds on the way,** both older than this work. `reference` divided by zero when it wrote a grid as Parquet, since it plans no legs.
And its shared table chose a part by the multiplier with which each part chooses a slot, so a part's cells crowded into a sixteenth of its slots. Tracing 600 receptors took 13.4, 15.9 and 15.9 s of processor time, and with another hash 5.3, 6.3 and 6.3.
We stopped 3,000 after 100 s, before the change.

## Real inventories

From the test data of OpenGHG, which we do not ship.

| File | Keys that it asked for | Result |
|---|---|---|
| EDGAR 8.0, CH4 of 1970, at 0.1° | None | 244.80 Mt in a year, where its header says 244.79. It is 6e-15 from our own sum. |
| Six maps of CH4 and CO2 in mol/m2/s, most with time as the last dimension | `molar_mass`, and `dated` or `start` | Within 3e-7 of a sum that takes the files' floats for exact edges |
| LPJ's net ecosystem production | `positive` too | The sign is asked for, as it should be. |
| EDGAR 5 and 6, thinned to 71 longitudes from 0.05° to 359.95° | | Refused, since the first and last cells overlap |

We had no real file of CAMS or CarbonTracker.
Python turned the advice `start = 2020-01-01` into `tw.trace`'s own `start=`, which is another key. Advice about a release, grid or sample is now left as it is.

## Not built

`[fields.NAME]`. A variable on its own grid and times needs its own tiles, windows and pins throughout the supply. Regridding it to the wind's points as it is read would be short, but hourly rain under six-hourly winds would lose five hours in six.
