# rings-03: HEALPix is traced in an order that its file contradicts

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ring_grids_refused.py::test_a_dataset`
- Found by: an independent review

**Closed** before any release. More names count as an index, a longitude or a latitude. Any attribute of the variable or its mapping that names an order may contradict, though it settles nothing.
Those of the whole file are not read.

Shuffled cells passed if their coordinate had no attributes and was called `cell_ids`, `ipix` or `lats`. And `healpix_order = "ring"` in the job passed against "nested" on the variable.
Particles ended 1,300 to 1,500 km off after six hours.
