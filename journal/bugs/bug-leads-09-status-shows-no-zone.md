# leads-09: `status` shows no zone for a node that names none

- Class: other promise
- State: fixed
- Test: `tests/system/test_odd_machines.py::test_a_node_that_names_no_zone_has_its_host_for_one`
- Found by: a trial of [the leads of 0.11.0](../leads-of-0.11.0.md)

**How it showed.** Its `zone` in `status --json` was empty, though P219 makes its host its zone.

**Cause.** `status` and `--zone` went by the name that was given. Only the placing of copies fell back on the host.

**Fix.** They do so too.

**Cost.** A program that looked for an empty `zone` now finds the host.
