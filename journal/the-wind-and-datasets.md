# The program chooses the wind, and Python asks it

## The problem

In 0.8.0 only `tw.trace` could find the wind. It asked about a third component if a name or a description matched a list of signs, so whatever was not on
the list was left out in silence: [python-79](bugs/bug-python-79-a-vertical-wind-with-no-sign.md), and MOM5's `wt` in six real files. For joined Datasets it looked for
heaps of one value, and blanked values that stood apart, and both could be wrong ([python-59](bugs/bug-python-59-marks-of-another-packing-unseen.md)).

Python also had its own braces, detection of formats, fill values, valid ranges, names of the surface pressure and of temperatures, and list of `[field]`'s keys.

## The wind

The rule is in [the manual](../docs/producers.md#which-variables-are-the-wind) and [below](#the-rules-in-full), and its code in `src/dataset/wind_choice.cpp`. The burden has changed sides: the third component's
absence now needs evidence. A word list remains, but it can only stop a customary name from counting, or put a variable first in the question. If it misses, the job is refused.

On 134 real files, each given alone and without `wind`:

| | Files |
|---|---|
| The same choice as 0.8.0 | 51 |
| Both ask, or cannot read the file | 64 |
| MOM5's `wt` is now found | 6 |
| GRIB that is refused later, for its grid or its levels, so that no choice was shown | 8 |
| Newly asked, in the first version | 5 |

Those five were a wrong guess of mine. I took any array without units for a possible speed, and ROMS's `salt` has none. CF says that such a variable is a pure number.
Now one counts only if it has no description, or one that speaks of the vertical, or if the wind has no units either. One of the five is still asked about.

The customary names are not in the table of producers, since a Dataset that a user builds has no producer. Taking every name of that table without its mark would have
made `u10` a rival of `uo`, and refused oceans that carry their forcing.

## How Python asks

| Option | |
|---|---|
| Write the Dataset, and describe that file | It fetches every large variable, to use three |
| Write a file of headers only | NetCDF cannot carry a format's own fill value without making it `_FillValue`, so fill values would need a second way |
| Send headers as JSON | Chosen. The hidden command `headers` answers which variables to read, what a packing's marks and limits are, and which keys exist |

The program starts in 8 ms, and answers are cached. Large variables that the job does not read are written as headers without values. So the program's rules see the
same names as in the original file, and Python no longer lists those that they look for. For paths, Python passes neither `source` nor `wind`.

## Joined files

A join remembers its first file alone. If that is packed, and has a valid range or a fill value that xarray does not mask, the join is refused, whatever its values.

The hard part is to know a join. My first test was that the Dataset has more values or other dates than its file. Of 603 runs after everyday operations on real files, that
newly refused three: means in time of one Copernicus file. But the labels of a mean or an interpolation lie between the file's own. A join reaches beyond them, or keeps its encoding
and mixes them with others. Only one that lies within its first file's dates and was changed as well passes for an interpolation. The other 600 runs had the bits or the refusal of 0.8.0.

HYCOM gives each file its own extremes as `valid_range`. If the first file's wind reaches both its limits and never passes them, they mark nothing, and the join is traced.
Values further out than the range is wide are still refused.

## What stays

Two tests on values remain, because 0.8.0's manual promised them and their results were right. A listed mark such as -999 or 1e20, ten times beyond all else, is missing if
it is also beyond the variable's limits, or if it is in a wind that has forgotten its Zarr store's fill value.

Five inputs equal sound ones in all that xarray keeps, and each has a test that shows it: files that are unpacked after their join, a changed join within its first file's dates, a later file's narrower limits after one that records its extremes, a mark after arithmetic, and an unusual
fill value of Zarr 3 in a changed scalar ([clients-25](bugs/bug-clients-25-what-xarray-leaves-no-sign-of.md)).

## The rules in full

- **Of several pairs,** a customary one is taken beside a share of it, such as a mean over depth or the Stokes drift; beside the same fluid at the surface or under another name;
  and, if it is a current, beside a wind of no customary name. Any other choice is yours, such as that between a wind and a current.
- **The vertical wind** is known by its standard name, by a producer's name, or as `w`, `omega`, `W`, `OMEGA`, `wap`, `wa`, `wo`, `vovecrtz`, `WVEL`, `water_w` or `vertical_velocity`.
  A customary name does not count if the variable is described as something else.
- **A wind has two components** only if every other variable on its levels that may be a speed has a standard name, and every store lists its arrays.
  One with a vertical wind's name must be shown to be none, by units of another kind or a standard name such as `wind_speed`.
  A variable with neither units nor a description may be a speed, unless the job reads it as a scalar.

| The Dataset | What happens |
|---|---|
| Has values beyond `valid_range`, `valid_min` or `valid_max` | They are missing if its file has them too, and refused if they only look like marks, such as -999. Limits that no longer describe the values are ignored: those that no value meets, those of packed values that were changed, and a wind's that only record its first file's extremes. Any other case is refused. |
| Was joined from packed files | It remembers only the first. It is refused if that has a valid range or a fill value that xarray does not mask, or if it is still packed. Give the paths. Never join packed numbers and unpack them afterwards. |
| Came from Zarr 3, and was changed | It has forgotten its fill value. A usual one, such as -9999, is refused. |
| Has a variable that was both renamed and changed | A mark that unpacks to a round number, such as 0, counts as a value. |
