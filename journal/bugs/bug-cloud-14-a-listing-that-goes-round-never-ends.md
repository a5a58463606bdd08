# cloud-14: a listing that goes round never ends

- Class: hang
- State: fixed
- Test: `tests/system/test_odd_answers.py::test_a_listing_that_goes_round_ends`
- Found by: an independent test (cloud)

**How it showed.** A gateway dropped `continuation-token`, and `submit` asked for the first page for ever.

**Cause.** Only equal tokens ended the loop.

**Fix.** Four pages in a row with only known keys end it with an error, and so do a thousand with none.

**Cost.** A listing across over a thousand pages of deleted keys is refused.
