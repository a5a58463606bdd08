# A wind's times, directions, axes and levels come from declarations

## The problem

Twelve scripts and entries showed a default that was taken against a sign in the file: means traced half a period late (field-18, books-05, fifteenth-01),
a direction (wind-15, wind-15b, wind-28b), an axis (wind-16b), a pole (wind-23b), a level (wind-09b), a ground (pages-09) and the Earth's figure (filer-03).
Most were twins of fixed bugs. Each earlier fix had added a word to a list of signs that stop the default, so the next word passed.

## The rules

| Question | Acts on | Refuses |
|---|---|---|
| A mean's time | `cell_methods` and bounds, whoever wrote them. A label at either end is moved to the middle. | Any other label off the middle, until `time_coordinate` names the labels or the bounds |
| z's direction | `positive`, `_CoordinateZisPositive`, a standard name; then a name, negative values or a wind of the air | A bare `z`; any attribute that disagrees, or whose word on a sign is not understood |
| Omega's sign | Its units | Any attribute that speaks of a sign and is not understood to agree |
| x and y | Also `cartesian_axis` and `_CoordinateAxisType` | Their order, if their attributes differ and are not understood to agree with it |
| A pole | A `grid_mapping` | A pole in any other attribute |
| Labels of levels | Their units | Any 3-D array in such units that is like the labels and differs from them |
| The ground | A known ground that is level, or no field of heights at all | Any varying field of heights that no standard name explains |
| The figure | PROJ, the WKT's ellipsoid, or CF's flattening | A projection that gives none |

Words are still listed, but mostly to accept. What remains of the other kind is the test of whether an attribute speaks of a sign or a pole at all.
Refusing every attribute that is not understood would refuse every converted GRIB file.

## Options

- **Refuse every mean that is labelled by an end, but CAM's and POP's,** as an independent review proposed. That keeps the producer's mark as the deciding guess, and gives NCEP's and E3SM's files a key
  that can have only one sensible value. The bounds are CF's declaration, and an end is a way to name a period, so those are moved. The cost is that the data begins or ends half a period further in.
- **Move every label to the middle.** That was tried before, and misdated twentieth-01's files. A label inside its period may be right while the bounds are wrong.
- **Refuse every label off the middle.** CESM's monthly means in CMIP are labelled on the 15th, and a climatology's label lies in one of its years. Both have a rule that can be checked:
  within two days of the middle of whole months, and in the middle of the same part of each year. So has twentieth-01's: undoing the one `shifttime` in the history makes bounds and labels agree.
- **Refuse every upward wind on heights above the ground, unless a known ground is level.** A file with no field of heights has the bytes of a flat case, and those are common, so it stays on trust.
- **Refuse any WKT that PROJ cannot read.** filer-03's own control, a sphere, has such a WKT. The WKT states its ellipsoid, so it is read.

## What failed

The first list of words for a reversed sign had `*-1`, which matched ECMWF's units `Pa s**-1` and refused all of its omega. The corpus of sound input caught it.
The review expected third-02 to go with the means. It did not: the air's temperature had to be read with its lag. What is worked out within a snapshot still cannot lag.

## Sound input that was refused

- field-26: a unit's name with its own symbol in brackets is that symbol.
- field-23: a third wind on one level is refused with the line that leaves it out. Dropping it unasked would be a guess.
- field-22: `steady` is for a variable with one snapshot in all. If the files do not fit otherwise, those that several files have are read again with their times.

## Older tests

`test_on_trust_a_bare_w_runs_along_a_bare_z` now demands the refusal. Two cases of `test_cams_means_keep_their_dates_through_xarray`, whose bounds were moved by hand, now need `time_coordinate`.
`test_means_of_ten_days_are_whole_by_their_bounds` runs both by labels and by middles.

## Size

800 lines of source were added, and 304 removed. About 150 of each are the means, which moved to a file of their own.

## An independent test

In about a quarter of an hour, some 125 small jobs were run with `reference` on this version and on 0.13.0, and 45 more through GRIB, Zarr, Python and a cluster: means as NCEP, CMIP, CDO and xarray write them, mean scalars beside
instantaneous winds, notes on omega, u and z, stray poles, and other pressures beside the levels. The changed tests are as strict as those they replaced.

| Found | Now |
|---|---|
| GRIB's mean winds were dated by their ends | Moved to the middles, and their mean scalars with them. A mean over many forecasts, or beside an instantaneous scalar, needs `time_coordinate = "time"`. |
| So were cfgrib's `avg` winds, which have no bounds | Refused until `time_coordinate` names the labels |
| NCEP's daily means, which have bounds and `statistic = "Mean"` but no `cell_methods`, were half a day early | Moved to the middles, as are THREDDS's |
| In Python, bounds that the times do not name were read as seconds since 1970, and so refused | They keep the file's units |
| A 3-D pressure or height in a file of its own was not held against the labels of the levels | It is, if that file has the same labels |
| "Values greater than zero mean ascent", "-1 x omega" and "positive toward the west" were passed over | Refused. Words still decide whether an attribute speaks of a sign. |

`test_only_listed_statistics_are_winds` and the test of GRIB's several time ranges trace means by their labels, so they now give that key.

These rare, sound inputs are refused, each with a remedy: a 3-D thickness of layers that is over a quarter of every level's pressure; a remark on "westward" drift in u's comment;
an instantaneous GRIB wind in a file of its own before the means; and a job without `start` whose mean scalar begins half a period after its wind. `cdo ydaymean`, `settime`, CDO's copy of GRIB's means and `ds[["u", "v"]]` leave no bounds, so their labels stay on trust.

A second test, of ten minutes shared with maps and units, tried some 30 arrangements of ICON's GRIB and of packed downloads, one of them also on a cluster and from Python. cfgrib was not at hand.

| Found | Now |
|---|---|
| A ground with an invented standard name, or with units such as `masl` or `-`, was passed over | Only a standard name of another quantity rules a length out. A 2-D array whose words speak of heights may be the ground in any units. |
| ICON's GRIB without its lowest levels took the lowest half level for the ground, though `HSURF` was there, so a release was 575 m too high. `ground_height = "HSURF"` was refused. | `HSURF` is the ground, and holds at all times. |
| A gzip whose header names a `.GRIB` file was called damaged | It is called packed. |

Levels of `HHL` beyond those of the wind are refused. So is `HHL` or `HSURF` in files of its own for several times.
A mean that has lost its bounds stays on trust: it is identical to a mean of other periods that is labelled by their middles, and bounds close it. `test_on_trust_a_mean_without_bounds_is_labelled_by_its_middle` shows the pair.
Monthly means labelled on the first are the weakest case, since few average from mid-month to mid-month.

A third test found that the refusal of `HHL` in a file for each time was a regression: 0.13.0 needed it at every time, and traced such files. In GRIB, a constant's copy now serves the snapshot of its own date, with 0.13.0's positions.
Still refused, until one copy is kept: copies at several times but not at all, such as one for each forecast. For `HSURF` that is new, since 0.13.0 did not read it.
