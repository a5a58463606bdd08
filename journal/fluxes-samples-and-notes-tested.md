# Fluxes, samples and `submit`'s notes under an independent test

An independent test took [flux maps](flux-maps.md), [samples](samples.md) and the new `submit` as a user would, before their first release.
It held them against closed forms, and against 0.14.0.

## What was wrong

Each is fixed, with a test in `system/flux_maps` or `system/samples` that failed before.

| Input | What came back | Cause, and the fix |
|---|---|---|
| Units `kg m-2 3h-1`, `g m-2 8day-1` | 9 and 64 times the mass | UDUNITS takes the number as a factor. Such periods are now read, and any other number between units is refused. |
| A 6-hourly map without leap days, under a wind that has one | 2.7 times the net mass of three days | The last record of 28 February was stretched over the 29th. For a record of a day or less, that day is now a gap. A month's mean still covers it. |
| A packed Dataset with codes beyond its `valid_range` | 34 times the mass of its file | It was written unpacked, with the packed range. It now passes the checks that a wind's Dataset does. |
| A Dataset whose values had outgrown their `valid_range` | A third of the mass | The same. It is refused. |
| "Mass Flux out of Atmosphere", "Net Biome Production", "GPP", a variable `nbp` | Uptake as emission | These were not among the words that ask for `positive`. |
| `units` in the job, and a standard name "expressed as carbon" | The carbon's mass, as the gas' | The key hid the standard name. Now only units that name a substance do. |
| A sample named `#1`, in the first column | A row too few | It passed for a number that was commented out. A file is now refused, and a DataFrame is quoted. Tables of releases had this in 0.14.0 too. |
| Times in a `PeriodIndex`, or an unnamed level of a `MultiIndex` | A series for each row | Only a `DatetimeIndex` was taken for the time. |

## What held

- **Units.** Of 66 spellings, the rest gave the closed form to 1e-9 or were refused. `kg/m2s`, `kg/ha/yr`, `a-1` and `mon-1` are refused, and need the key `units`.
- **Times and places.** Five calendars; months and years dated by start, middle and end; regions across both meridians; regional winds; a run of one step; `from`.
- **Samples.** One particle's column and station against their closed forms: at a pole, at the run's ends, under decay, with repeated rows, with kernels in both orders, on Pa and hPa.
- **A study from the manual.** Two inventories, three members, 20,000 particles and 300 columns. The columns' mean gave the fossil burden to 0.8% at each of 12 times. Twin members had the same bits with `same_randoms`.
- **Archives.** 672 random cases: five layouts of names, forward and backward, with up to three of twelve flaws that keep the file's date, and mostly with notes from before the flaw.
  None gave other bits than 0.14.0, and none was newly refused. 119 passed that 0.14.0 refused. Those that we read all had their flaw in a file that a short run does not open, as [the manual](../docs/reading.md#what-submit-reads) says.
  So it was with 90 cases in GRIB, also split by level, by member and by forecast step: 9 newly passed, none with a flaw in a file of the run.
- **Notes.** Classic NetCDF and NetCDF-4, from a folder and from a server with one ETag for everything: seven changed keys and four edits each gave 0.14.0's bits or refusal.
  So did servers that were late, short, busy, cut off in mid-reply, or without ranges or ETags. No URL, parameter or file name was in the notes.
- **One cluster, eight jobs** on near and far parts of one archive, with a file rewritten before the last: all had 0.14.0's bits.
- **Faults.** `faults/studies` kills and pauses a home under a flux and two samples.
  By hand, the same job on six nodes twice went through six faults in random order: the coordinator, two nodes, all nodes, workers, short pauses, and a kill during a pause. Records and samples had `reference`'s bits.

Not tried: buckets, real inventories, and maps that are large.

Heights under a heading that says nothing, such as `h`, were ignored, so their rows became columns. A list of likely headings had guarded against that. It is gone: without `height` or levels, every unused column is refused.

## Left as it is

- Bounds that end at the start of a period's last day are believed. A run within such a month gets its amount spread over a day less, and one across it is refused.
- `outside = "drop"` does not drop a seed whose `height` is above the top level. The job is refused.
