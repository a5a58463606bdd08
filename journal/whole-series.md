# A series is whole, and members pair, only on evidence

**The problem.** With 12 of 25 hourly files lost, 0.8.0 interpolated across the gap, and a parcel that should have come back ended over 300 km off.
Three known issues had the same cause. A file lost from braces passed for a choice, labels that matched nothing were paired by place, and a stray `valid_time` dated the wind.
Each had been patched by a list of bad signs. `missing.cpp` alone had 289 lines, which looked for words such as "scratch" and "omega" in the names of absent files.

## Is a series whole?

A lost file leaves no trace but a longer interval. So each interval that the run crosses must be the series' step.

| What is the step? | Outcome |
|---|---|
| The shortest interval within the run | Rejected. A run that lies inside the gap has one interval, and passes. |
| The most common interval | Rejected. If most files are lost, the gap is the most common. |
| The shortest in the whole series | Chosen. Models also write an initial state beside means, or a last dump. The first version passed over any odd end outside the run, and so took days 0, 1, 3, 5, 7 for whole from day 1. Now an end counts if it divides the next interval, unless bounds show that one to be whole. |

| What is the key? | Outcome |
|---|---|
| `uneven = true` | Rejected. A forecast whose steps widen would lose the check for good. |
| `longest_interval = "6h"` | Chosen. It still refuses a longer gap, and it also lets a user hold an even series to its true step. |

**What counts as one step.** An interval may exceed the step by 2%, or by an eighth up to 15 minutes, or by the rounding of 32-bit times up to a third.
Hourly times as floats in days since 1900 have intervals of 56.25 and 61.9 minutes, and xarray saves those as doubles, so the type alone does not tell.
A lost snapshot doubles an interval, and never passes. Intervals of the same number of months, within 3.5 days, are equal; that needs no calendar, and holds from any day of the month.

**Bounds say less than we hoped.** The first idea was that means whose bounds meet are whole, and others are not. Both halves fail.
Tools make up bounds from midpoints, which span a gap; and a resampled Dataset keeps the narrow bounds of its source. So bounds that meet excuse only an interval under 1.5 steps, which lets means of five and ten days through.
Bounds that do not meet count only where two files of one snapshot each are all there is. At first two snapshots in one file counted too, which refused a real Dataset after `coarsen`.

**On trust.** A series that is even after its losses has the bytes of a coarser one. So has one that lost its first file, for a job with no `start`. To demand `start` would break most Python scripts, so `describe` shows it instead.

## Braces

Every alternative must match. `missing.*` and the search for the first file went, about 370 lines. The documented `{u,v,w,omega}.nc` with one absent is now refused.

## Which time?

Every reading must agree at every snapshot: each marked valid time, the variable's own coordinate, anything named `time`, and the start plus the step.
Two checks that compared only the first snapshot, or were content with one that fitted, became one. A time that CF ties to another variable is still no rival, nor is an unmarked auxiliary date.
The refusal prints each reading's line with the date that it gives, since only the user knows which is right. A test found that the first version did not offer `["time", "step"]` for a start that had lost its mark, so that neither printed line was right.
The key is `time_coordinate`, because `time=` in Python is the seeds' time.

## Members

Equal numbers or equal, unique labels pair members, and so does one dimension in one file. All else needs `pair_members = "by place"`, even dimensions with no coordinate in any file.
The code that stripped common beginnings and ends from labels went. A label is now an identity like a number, so labelled members may lie in files of their own, which was refused before.
A variable that was selected by its label keeps that as a scalar, and no longer serves the other members.

## Index pages

A page counts only with its closing tag: `</html>` or `</body>`, or for a bare list, the list's. Asking twice and comparing the endings went, since a proxy cuts at the same place each time.

## Cost

Of 76 jobs on real files from public test collections, 49 kept their bits and 27 were refused both before and after. None needed a new key.

Three scripts of bugs that were fixed earlier use uneven times, which are now refused: ocean-12, ocean-13 and python-08, whose snapshots are of 1400, 1900, 2200 and 2500.
With `longest_interval` added and nothing else changed, all three pass. So do their tests, `test_nemos_w_is_upward_in_every_file`, `test_later_files_are_held_to_the_first` and `test_times_beyond_numpys_years_are_kept`.
