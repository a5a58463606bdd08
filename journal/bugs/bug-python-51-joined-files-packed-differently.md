# python-51: missing values are wind in a Dataset of files that are each packed in their own way

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_files_that_are_packed_in_their_own_ways_are_refused_if_they_may_have_marks`
- Found by: an independent tester of the fixes to Python and files

**How it showed.** Two files with different `scale_factor`s were joined by `xr.concat`. The second had netCDF's default fill value, or codes beyond its `valid_range`. They were traced as winds of 16 to 65 m/s.

**Cause.** The Dataset remembers only the first file, and the marks and limits were unpacked in that one's way.

**Fix.** The other packings cannot be known, and most such Datasets are sound. So it is refused if it has more than its first file, that file has marks or limits which xarray leaves alone, and a snapshot of the wind in another packing has a heap of one value at an extreme. What that does not see is python-59.

**Cost.** One more pass over such a wind. A sound one with such a heap, as a uniform wind has, is refused, and needs the files' paths. `drop_encoding()` lets it pass, but makes the first file's marks wind too, so the refusal does not advise it (python-63).
