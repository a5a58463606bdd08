# clients-16: going on from a Zarr export does not see its job's clock or members

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_the_first_particles_of_each_member_keep_their_ids`
- Found by: a developer, while mending clients-07

**How it showed.** The first particles of each member could go on from NetCDF, and were refused from Zarr. By reading, a Zarr export that
was cut before its job's end also escaped the check for that.

**Cause.** Of a store's own attributes, only those that are text were read.

**Fix.** Numbers are read too.

**Cost.** None.
