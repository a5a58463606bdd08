# user-14: the plot of a selection raises `KeyError`

- Class: other promise
- State: open
- Test: `tests/bugs/user-14-plot-of-a-selection-raises-keyerror.py`, expected to fail
- Found by: an independent test (user)

**How it showed.** `tw.plot(ds.isel(trajectory=0))`, `tw.plot(ds.isel(obs=-1))` and `tw.plot(grid.isel(time=0))` end in a bare KeyError.
docs/python.md advises to select first, and says that bad input raises BadInput.

Promises: P72, P70.

**Cause.** python/tidewright/pictures.py, plot(), and maps.py, plot_grid(), take every dimension of an export for granted.

**Fix.** None yet. The plan is to mend the function that the cause names.
