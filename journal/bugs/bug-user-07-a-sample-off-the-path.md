# user-07: the page on Parcels samples off the path

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_parcels_page.py`
- Found by: an independent test (user)

**How it showed.** The page's kernel was 0.36 °C off a moving front.

**Cause.** `tw.rk4` moves the particle and leaves `p.time`, so the kernel read the new place at the old time.

**Fix.** The kernel reads at `p.time + dt`, and both pages say why. Advancing `p.time` was rejected: it would change the bits of every sound physics that reads it after `tw.rk4`.

**Cost.** None.
