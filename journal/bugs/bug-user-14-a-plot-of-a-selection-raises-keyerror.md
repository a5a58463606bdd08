# user-14: a plot of a selection raises KeyError

- Class: other promise
- State: fixed
- Test: `tests/system/test_odd_arguments.py`, `test_a_selection_that_has_lost_a_dimension_is_drawn`
- Found by: an independent test (user)

**How it showed.** `tw.plot(ds.isel(trajectory=0))` raised a bare `KeyError`.

**Cause.** It took every dimension for granted.

**Fix.** It restores those that a selection took away.

**Cost.** None.
