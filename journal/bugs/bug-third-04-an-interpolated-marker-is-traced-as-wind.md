# third-04: an undeclared marker that was interpolated is traced as wind

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_judged_values.py::test_nor_is_it_once_it_has_been_mixed_with_winds`
- Found by: an independent test (third)

**How it showed.** An undeclared marker of -9999 m/s is refused. But after `interp` or `coarsen` the coast has values in between, and then it is traced as a wind.

Promise: P93.

**Cause.** src/dataset/audit/values.cpp, stands_out(): one value of over half its size acquits the marker, however many values are exactly -9999.

**Fix.** Three more signs refuse a slab, whatever lies between the marker and the winds: two equal neighbours at a marker's value or above 3 km/s, which is the land's interior;
over 3 km/s on the Earth where a quarter of the values are weather; and a peak above 400 m/s with weather within three points on both sides, which is an islet.
To refuse all speeds above 3 km/s would be simpler, but idealised winds on an Earth-sized sphere, the simulator's among them, count up that far.

**Cost.** Those files are newly refused. Blocks with values above 400, not 999, take the slower check. A lone marker that was averaged down to under 400 m/s still passes for a wind.
