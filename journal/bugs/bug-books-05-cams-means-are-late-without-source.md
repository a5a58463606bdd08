# books-05: CAM's means are late once the attribute `source` is lost

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_declared_meanings.py`, `test_a_mean_stands_for_the_middle_of_its_period`
- Found by: a trial of a lead from an independent test

**How it showed.** CAM's daily means, without the file's global attributes, were traced half a day late. A particle ended 86 km off after a day, and nothing was said, against P93. `cell_methods` and `time_bnds` still showed that each label was the end of its mean.

**Cause.** Only `source` marks a file as CAM's (src/dataset/cf/producers.cpp). Other producers' means are dated by their labels.

**Fix in 0.14.0.** Any producer's mean that is labelled by an end of its bounds is moved to their middle. See [the design](../declared-meanings.md).
