# eighth-01: `out=` replaces the earlier result whose ends are among the seeds

- Class: lost data
- State: fixed
- Test: `tests/system/test_inputs_kept.py`, `test_nor_the_result_that_gave_bare_numbers`
- Found by: an independent test (eighth)

**How it showed.** `tw.trace(out=)` replaces the earlier result that its seeds came from. 0.12.0 refuses both cases.

Five particles go on from their exact ends, between a thousand new ones. Or all go on from their own longitudes, half a degree further
north. The seeds are xarray's arrays, which have lost their file's name. In the control the seeds are the ends alone.

Bare ends that are rounded to four decimals are missed too, once a single row is dropped. 0.12.0 also missed those.

Promises: P63, and exports.md: "never one of the job's own inputs", and "no export whose trajectories lead to its seeds".

**Cause.** The fix of rest-08 removed `_has_ends_of` (python/tidewright/inputs.py), which compared every longitude. `Search`
(src/export/unnamed_inputs.cpp) sees only 64 seeds, and needs both coordinates. Its test for nearness needs the export's rows to be a multiple of the seeds.

**Fix.** `tw.trace` has all the seeds at hand. So `_has_ends_of` is back as it was, and bare seeds are all compared with the last records too: one that has every digit of an end's x or y is enough. So are ends rounded to three decimals or more, in any order.

A later export of a submitted job still knows only 64 seeds. It misses these cases, as 0.12.0 did.

**Cost.** `out=` reads the first and last positions of the file that it replaces.
