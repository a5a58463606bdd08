# clients-50: `tw.trace` does not find the wind at a URL, or in GRIB

- Class: other promise
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_the_wind_is_found_at_a_url`, `tests/system/test_trace_arguments.py::test_the_wind_is_found_in_grib`
- Found by: an independent review of the documents against the promises

**How it showed.** 0.4.0's table of arguments said that `field` may be a URL, and that `wind` is found by the usual and the standard names (P70). For URLs and GRIB it never was: the call was refused. Later versions only wrote that down.

**Cause.** Python looked into files with xarray, which it uses for local NetCDF and Zarr alone.

**Fix.** If those do not settle the wind, the program lists the variables of all files, with the hidden option `describe --variables`. The same names are sought among them. As in python-05, `wind` must still be given if no vertical wind is found and one may have been missed: a store cannot be listed, or there is an `etadot` or a speed of unknown name that may be vertical.

**Cost.** Without `wind=`, the headers of such files are read once more; not measured.
