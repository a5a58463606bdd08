# reader-09: CAM's means are traced half a period late

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_signs_in_conflict.py`, `test_cams_means_stand_for_the_middles_of_their_periods`
- Found by: an independent test (reader)

**How it showed.** With daily means, a particle was 104 km off in a day.

**Cause.** CAM and POP label a mean by its end, and the label was used.

**Fix.** Their means are dated by the middle of their bounds. Other producers' labels stay, since CF lets a label stand anywhere in its cell.

**Cost.** Results from such files change, and their data end half a period sooner. `time_coordinate = "time"` keeps the labels.
