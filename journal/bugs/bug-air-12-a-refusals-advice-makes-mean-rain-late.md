# air-12: a refusal's advice makes mean rain late

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_rain_meanings.py::test_a_mean_that_keeps_its_label_keeps_its_hour`
- Found by: an independent test of 0.16.0

**How it showed.** A run on daily mean rates with bounds was refused, with the advice `time_coordinate = "time"`. With that key, half of the first day's rain fell on the second (P373, P511).

**Cause.** `periods_of` marks every mean with bounds as dated by its middle, even where `date_means` has kept its label. `reading_of` then interpolates it.

**Fix.** A mean whose label was kept, and is the end of its bounds, has those bounds for its period. One labelled by its beginning is refused as rain, heat or stress. A mean of amounts still needs `periods`. After `cdo shifttime` the key still means that the labels are the middles.

**Cost.** None.
