# python-20: a job's dataset in dask's threads kills Python

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_python_processes.py::test_netcdf_is_used_only_under_xarrays_lock`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** `job.dataset(chunks=...).to_netcdf(...)` with eight threads ended in a double free, or not at all.

**Cause.** Pages were opened under a lock of the package's own, while xarray held another.

**Fix.** They are opened under xarray's, as in python-19.

**Cost.** None.

**Review.** An independent review tried `job.dataset(chunks=...).to_netcdf(...)` with dask's threads, and a pickled lazy export.
