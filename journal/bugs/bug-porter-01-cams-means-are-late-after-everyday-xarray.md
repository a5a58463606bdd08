# porter-01: CAM's means are late after everyday steps in xarray

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_faint_signs.py::test_cams_means_keep_their_dates_through_xarray`
- Found by: an independent test (porter)

**How it showed.** CAM's daily means were traced half a day late, and a particle ended 86 km off after a day, against P93. That followed `xr.concat(members, "member")`, `ds.where(...)`, `ds.transpose(..., "time")`, `ds.convert_calendar("standard")` and `to_datetimeindex()`. `time_bnds` was still in each Dataset, and nothing was said. The joined members are late from a saved file too.

**Cause.** `add_means()` (src/dataset/cf/times.cpp) passes over bounds that have further dimensions, or the pair first. `centre_means()` refuses only bounds that are named and absent, so it takes the labels as they are. It does so too if `time` has lost the attribute `bounds`, or if the bounds do not enclose the labels. That is so after `convert_calendar`, since the package counts each variable from 1970 in its own calendar.

**Fix.** The rule is turned round: a mean of CAM or POP is dated only by bounds that enclose its label, or by `time_coordinate`. Anything else is refused. So that everyday steps need no key, the bounds are found under their usual names, in any order of dimensions, repeated along others, and in their own calendar.

**Cost.** Such a model's means with no bounds at all are refused, even if their labels were already moved to the middles. `time_coordinate = "time"` reads them. So are bounds that `where` has masked, or spread over more than four million values.
