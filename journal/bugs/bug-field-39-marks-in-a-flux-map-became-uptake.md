# field-39: undeclared marks in a flux map became uptake

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_meanings.py`, `test_an_undeclared_mark_is_no_flux`
- Found by: an independent test of 0.16.0

**How it showed.** -32768, -99, -1 or -1e10 over the sea took up a billion times the land's emission.

**Cause.** Marks were known only by their nines.

**Fix.** An extreme is also a mark if no surface could take up as much, or if it stands far apart from all other values. See [what a flux map means](../what-a-flux-map-means.md).

**Cost.** None that shows. For 78 million values on a busy machine, four turns took 0.35 to 0.49 s of processor time, and 0.38 to 0.53 s before.
