# wind-30: a quarter of HEALPix passes despite its nside

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_a_quarter_of_healpix_that_keeps_its_nside`
- Found by: an independent test (wind)

**How it showed.** It was spread over the globe.

**Cause.** Only a mapping's or an index's size was heard.

**Fix.** If those give none, the file's and the wind's attributes count.

**Cost.** A stale size there is refused.
