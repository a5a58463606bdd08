# sixth-07: a slope in a file of constants is missed

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_faint_signs.py::test_a_slope_in_a_file_that_is_only_listed` and the two after it
- Found by: an independent test (sixth)

**How it showed.** client-02 remained if the ground was in a file of its own, or was called `HGT` or `topography_c`.

**Cause.** The check looked only in the wind's file and the mesh, and lacked those names.

**Fix.** It knows those names, and the ground's geopotential. Every file that the job lists is searched as it is described, and the first ground of each name is read. The check now runs on ring grids too, and the whole audit on GRIB.

**Cost.** Those jobs are refused as in client-02. A GRIB file on heights has its headers read again. A ground in no file of the job leaves the bytes of a wind over a plain.
