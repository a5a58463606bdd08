# python-56: ice is traced beside a current in km/h, or with no units

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_ice_is_not_traced_beside_what_may_be_a_current`
- Found by: an independent tester of the fixes to Python and files

**How it showed.** With currents of unknown names in `km/h`, `cm/day`, `m s⁻¹` or no units, the sea ice's velocity was traced.

**Cause.** A speed was known only by a few spellings of "per second".

**Fix.** Any length per time may be a speed, unless its description is of something else, such as melting. So may a field with no units, if it is described as a flow or is one of a pair of `u` and `v`.

**Cost.** Ice beside such a variable needs `wind=`.

**Review.** An independent tester found that this fix refused ice beside a thickness in "meters", whose last letter was read as seconds. That is mended, and the test has the case.
