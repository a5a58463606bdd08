# science-37: going on misreads other padding and units of time

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_an_export_that_was_saved_again_means_the_same`
- Found by: an independent tester of the fixes to meshes

**How it showed.** From a copy of an export that was padded with NetCDF's default or with 0, a particle that had ended was recorded at a false place. Times that were integers, or in other units, were refused for a false reason.

**Cause.** science-33 honoured only a fill value that was named, not 0, and of floats. The units of `time` were not read.

**Fix.** The default is padding too, and times are read in their units. Under a fill value of 0, a time of 0 is padding unless a record was due then. If one was, and the particle ended early, the file is refused.

**Cost.** That refusal.
