# client-01: CAM's means are misdated after a selection or a shift

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_doubtful_winds.py::test_means_whose_dating_is_in_doubt`
- Found by: an independent test (client)

**How it showed.** Without `time_bnds` they were half a period late. After `cdo shifttime` they were centred twice.

**Cause.** Bounds that are named but absent counted as no means, and CDO shifts the bounds with the labels.

**Fix.** Both are refused. Newer CAM dates means by their middles, so the bounds cannot be guessed.

**Cost.** Such a file needs `time_coordinate = "time"`, once its labels are the middles.
