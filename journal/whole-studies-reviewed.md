# Both studies from the manual, and a second look at 0.16.0: an independent review

The reviewer wrote none of the code, and wrote the two studies before reading any. They are `tests/system/test_whole_studies.py`.
Every fault below was first suspected from the code, and most are a rule that one feature had and its sibling lacked. The random jobs found nothing.

## The studies

The air is isothermal, and turns as a solid body, in two members. It comes as ERA5's pressure levels and as a climate model's hybrid ones, with opposite latitudes, longitudes, signs of heat and kinds of sum.
The map is packed, masked, and across the date line. Three nodes lose one, and give the values of `reference`.

| Against its closed form | Found |
|---|---|
| The mass of two days' flux, the second by `from` | 1e-9 |
| The zonal mean, in four bins | 0.2% |
| Towers in the mixed layer, and columns with a kernel | 0.988 to 1.006 of it |
| The tower as a footprint times the flux, on four grids (by hand) | 1.01 |
| What a shower washes out; the budget | 1e-5; closed |
| Where 50 µm lands from 4 km: 184.2° and 186.8° | In the cells at 184.4° and 186.9°, of 0.25° |

The manual misled twice. A grid's `z` is in hPa on one layout and in Pa on the other, which the refusal explains. And a job file must list a Python dispersion's variables in `scalars`, where the refusal advised removing `positive`.

## Found and fixed

Each was seen before its fix, and has a test.

| Input | Result | Cause, and the change |
|---|---|---|
| `--times-flux`, with its own map as `-o` | **The map was replaced.** | Only a job's inputs were spared. The maps are now checked in the same way, and a Dataset needs `overwrite`. |
| Rain in `mm 3h-1`, or `mm 24h-1` | **9, or 576, times the rain** | UDUNITS takes the number as a factor. The [last fix](fluxes-samples-and-notes-tested.md) was made in the flux maps' reader, and is now in what both call. |
| `snow_washout` without `field.temperature` | **0.90 of the mass left, for 0.34** | The standard atmosphere never freezes near the ground. It is refused. |
| `tw.atmosphere.dispersion` with `boundary_layer`, but no heat flux | **No mixing at all,** where the built-in physics mixes | The parameter was let through for another step. It is refused unless the program mixes. |
| Members that declare opposite signs of heat, and `positive`, as the refusal advised | **One member's sign was wrong.** | The conflict looked like silence. It is named, and no key overrules it. Converting each file would change what a user's physics reads. |
| Sums whose bounds begin at their time, and `periods`, as the refusal advised | Rain an hour early | The refusal said that the files were silent. It now says that no key will do. |
| A forecast's sums in NetCDF, whose first has bounds of no length | Refused as having no periods, and then `"running"` hid any reset | One empty period voided all. Sums may have them, as in GRIB. |
| `plot` of `--exceeds` with three classes | A share of 3 | Classes were added up. It asks for one. |
| A large GRIB archive whose first files were fetched again | Refused, until the notes were deleted | A presumed file's note was confirmed by its own bytes, though it rests on its model. Such notes are now kept only for a bucket, and hold while all its files stay. Elsewhere they had saved no request. |
| A presumed file with another parameter in the wind's place | Paused for ever, blaming the node's tables | A node cannot tell the two apart. It names both. |
| Each sum twice, since the last reset and since the start, as GFS has had since 2019 | Refused, with advice that cannot part two equal messages | The shorter is read. We had no such file: the layout is recalled, and twins of one period but two sizes are still refused. |

## What held

- **Layouts.** Pa and hPa, two winds or three, each wall, Datasets with bounds however they were opened, descending and shuffled times, and units that change between files gave the same deposits. Puffs at both poles are round.
- **WRF and ICON.** The budget closes over a mountain, a stable puff lies along the wind on a map that is turned by 28°, and WRF's own variables give what numbers do, in both directions.
- **24 random jobs** with six kinds of rain, steps of up to four snapshots, gaps, both directions and Python: a cluster gave the bits of `reference`, and each forward budget closed.
- **241 random jobs** in harsh air, some on WRF and ICON, with grids, up to 2,000 samples and some kills, from disks, a server and a bucket: the speed work up to 81de1391 kept every bit, in `reference`, `--fast` and a cluster.
- **Samples and maps.** Some 90 odd tables, names, Datasets and spellings of units were read rightly or refused, but for those below. A flux's URL is stored without its parameters.
- **SeaweedFS.** Some 35 odd names as back-ups, NetCDF and Zarr: three fail, and say so (a backslash, a control character, and bytes that are not UTF-8). `backup`, `restore` and `export` were killed 4 to 12 times running, and then ended whole.
- **A restored job's former id** served every command that reads, and `from`. Ten kinds of bad request left an earlier store in a bucket as it was.

## Left as it is

- A flux map whose values are at fault is found out after `--overwrite` has removed the earlier store in a bucket.
- A restored job has a new id, so `backup` copies it again beside its old folder. `restore` takes the two for one.
- A station a little above the top level is not refused, and reads 0. At 15 km under a top of 200 hPa it still passed. [A later review](speed-rain-and-restores-reviewed.md) fixed that.
- A map's times that were shifted by just one period, without their bounds, look like labels at the other end.
- `positive` and a `periods` of a duration still overrule the files, since edited values often keep their old headers. But the ERA5 recipe's `"1h"` is far out on a forecast's totals, so a contradiction is now warned of.
