# porter-01: CAM's means are late after everyday steps in xarray

- Class: wrong answer
- State: open
- Test: `tests/bugs/porter-01-cams-means-are-late-after-everyday-xarray.py`
- Found by: an independent test (porter)

**How it showed.** CAM's daily means were traced half a day late, and a particle ended 86 km off after a day, against P93. That followed `xr.concat(members, "member")`, `ds.where(...)`, `ds.transpose(..., "time")`, `ds.convert_calendar("standard")` and `to_datetimeindex()`. `time_bnds` was still in each Dataset, and nothing was said. The joined members are late from a saved file too.

**Cause.** `add_means()` (src/dataset/cf/times.cpp) passes over bounds that have further dimensions, or the pair first. `centre_means()` refuses only bounds that are named and absent, so it takes the labels as they are. It does so too if `time` has lost the attribute `bounds`, or if the bounds do not enclose the labels. That is so after `convert_calendar`, since the package counts each variable from 1970 in its own calendar.
