# reader-03: an open result takes the values of the next run to the same path

- Class: wrong answer
- State: open
- Test: `tests/bugs/reader-03-a-result-takes-the-next-runs-values.py`, expected to fail
- Found by: an independent test (reader)

**How it showed.** `a = tw.trace(..., out="run.zarr")`, and then another run with the same `out`, as in a loop or a notebook's cell that is run again.
`a` now silently gives the second run's positions, under the first run's job, digest and `tidewright_complete = 1`.
With "run.nc", `a` keeps its values, but only until it is closed.

Promises: P288, P69, P58, P5. An error on reading the replaced store would do.

**Cause.** python/tidewright/netcdf.py, open_raw(), reads a store's chunks by their paths whenever they are used, and nothing ties them to the
export that was opened.

**Fix.** None yet. The plan is to mend the function that the cause names.
