# Input is accepted on evidence, and never by a guess

**The problem.** 0.8.0 guessed what its input meant, and then refused on a list of bad signs. Each review lengthened the lists: tests of words rose from 78 to 144
after 0.4.0, and the heuristics came to about 2,500 lines. 16 wrong answers were still known. An independent review read the lists, and wrote 15 more inputs that they misread.
On real files, MOM's, POP's and ROMS's rising water sank: from 50 m it ended at 71.6 m, not 28.4 m. A list of bad signs fails open, so whatever it has not seen is traced wrongly.

**The rule.** Whatever decides an answer comes from CF's attributes, from [one table of producers](../docs/producers.md), or from a key in the job.
With no evidence, or with evidence that conflicts, the job is refused, and the message has the line to add. `describe` shows each decision and its evidence.
A list that is too short now costs its user one line, and no longer a wrong answer.

| Option | Why not |
|---|---|
| Lengthen the lists | Four releases did. The parser of `long_name` alone had 230 lines, and still refused "Vertical velocity, positive up (model output)" |
| CF's attributes alone | POP's `WVEL`, MOM's `wt` and WRF's `U10` have no `standard_name`. And metadata lies: CDO calls unturned winds `eastward_wind` |
| A key for everything | Users would copy keys that they have not checked, and the commonest files would need the most |

## The table

- **A producer is known by its own marks:** an attribute that it writes, a dimension that only it uses, or GRIB's centre. A name in a title is no mark: "compared with ROMS" is not ROMS.
- **Dimensions count,** because tools drop a file's attributes far more often than they rename its dimensions. Our own cuts of NEMO and ROMS have no attribute that names their model.
- **A convention holds only for the names that the producer writes,** and for `w`. A user's `w_mine` in POP's file is not POP's.
- **A variable's own CF attributes may not contradict a convention.** At first they overruled it, but [the review](review-of-the-rule.md) found that xarray hands on the depths' `positive`.
- **A file may have several producers.** After CDO, a model's horizontal winds may have left its grid, so that convention lapses. Regridding does not turn w over, so that one stands.
  POP and WRF never write axes of longitude and latitude, so their own winds on such axes were regridded, perhaps unturned, and need the key.
- The rows for NEMO, MOM, POP, ROMS, MITgcm, WRF, ECMWF, NCEP and CDO had real files beside them. Those for HYCOM, CAM, ICON and the other centres come mostly from knowledge of their output, and were tried on files that we made.

## A vertical wind's direction

A description is read by matching listed phrases from left to right. A few say a direction, and the others, such as "velocity" and "T points", say nothing.
One word outside the list makes the whole unknown. We first meant to list whole descriptions, but models join the same few words in too many ways.
"z" and "depth" are left out on purpose: in "vertical velocity at depth (positive downward)" the phrase may be about the axis.

One guess is kept: a w that says nothing, on levels that are positive up, is upward. Both readings, "along the axis" and "as models write it", agree there. On depths they differ, so it is refused.

`w_positive` overrules the files, so that one can trace an archive that is mislabelled. But a series may have one file that says "down" beside one that says nothing.
The key that the second asks for would turn the first over. So the key must contradict all files or none.

## Winds along a map

CDO's copy of GRIB keeps its `grid_mapping`, so its files on maps and rotated grids need `wind_along`, sound ones too. On a bare curvilinear grid only variables with GRIB's `param` or `code` do,
since ocean models' output is often cut with CDO. After `cdo remapbil`, two GRIBs that differ in `uvRelativeToGrid` give the same bytes, which a test shows. That is taken on trust.

## Grids

- **A rounded spacing** leaves its whole error in the last cell. We first closed any gap under 1.75 cells, but 0.1666° leaves 1.9 cells, and 0.0833° leaves 2.7.
  Now a grid closes if it is short by up to 1% of the circle, unless its spacing divides the circle. Then two cells are a column left out.
- **Points with a time dimension** are compared at seven places for every time, whichever mesh the job names. The first and the last alone would miss a nest that moves and comes back.
- **A row beyond a pole** is kept as the far side of its cells. Dropping it would need an offset for files that begin with it.

**What it cost.** Of 76 jobs on real files, the 49 that ran on 0.8.0 kept their bits under these changes. None newly needed a key.

## The cases that ask for a key, in 0.11.0

Each refusal says what to add, so the manual does not list them. These need `wind_along`:

- CDO's files on a map or a rotated grid, or from GRIB on a curvilinear one.
- Winds whose `GRIB_uvRelativeToGrid` is 1, or is missing, on a map or a rotated grid.
- Iris's `x_wind` with a `GRIB_PARAM`.
- A model's own winds whose `standard_name` goes against the model's convention.
- NEMO's, POP's, ROMS's and WRF's own winds on axes of longitude and latitude, which those models never write.
- MOM's and MITgcm's, and any with a `standard_name` such as `sea_water_x_velocity`, once CDO, NCO or xESMF has regridded them.

A variable needs `coordinates` if it names two pairs of points, or if its axes may be nominal, as MOM's are. Axes are in doubt if the points that it names are in another file,
if its file has other longitudes, if they are MOM6's or are called "nominal", or if they are MOM5's and pass 65° N. `projection = "ignore"` says that they are true.

An axis with the `standard_name` "longitude" is true, even if regridding left a rotated pole in the file. If the wind still names that pole,
or only the axis's name or units call it true, the job is refused, unless the pole moves nothing or the other axis is called rotated.

These are refused outright:

- What could be read in two ways: two dimensions of time, an epoch such as "2020-01-01 +12", negative depths, winds named in the wrong order.
- A cell of 20° or more beside one a tenth as wide, as in a region that was cut across the seam and not rolled. It is legal if it begins a coarse part of the axis, or reaches a pole and is not the only wide one.
- Winds along a grid that circles the globe along its first dimension, unless an `axis` says which is x, or it repeats its first row and has no fold.
