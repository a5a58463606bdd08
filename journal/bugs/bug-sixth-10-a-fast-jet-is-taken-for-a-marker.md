# sixth-10: a narrow jet of over 400 m/s may be refused as a marker

- Class: other promise
- State: fixed
- Test: `tests/system/test_judged_values.py::test_a_narrow_jet_is_traced_in_either_order`
- Found by: an independent test (sixth)

**How it showed.** A zonal jet of 480 m/s was refused if the file was in the order (lon, lat).

**Cause.** The fix of third-04 looked for an islet along one dimension only.

**Fix.** A peak of up to 1,500 m/s is a jet if it is no usual marker, both of its neighbours are fast, and it goes on through three more rows. The check does not know a slab's shape, so it tries each length of row.

**Cost.** An undeclared marker on a long, thin island passes if it was smoothed into that form. A jet over 400 m/s that is only one or two points wide is still refused if it runs across the rows.
