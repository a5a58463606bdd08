# python-72: of a wind and a current, the first in a list is traced

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_of_two_flows_none_is_chosen_silently`, `tests/system/test_trace_arguments.py::test_the_flow_is_found_beside_its_usual_companions`
- Found by: an independent tester of the clients

**How it showed.** A drift study merged currents `uo`, `vo` with winds `u`, `v`. Without `wind=`, `tw.rk4` followed the air: 7.9 degrees in a day, and not 0.23.

**Cause.** The first pair of usual names ended the search.

**Fix.** `wind` must be given if there is a second pair of usual names, or if a pair that is described as wind, as ice or not at all lies beside a current with a standard name. A pair with fewer axes is no rival, unless it is a current beside a wind or ice. So ERA5's `u10`, ROMS's `ubar`, `u_eastward` and `Uwind`, and POM's `ua` change nothing.

**Cost.** Such fields need `wind=`, even where the first pair was meant. A second flow with neither a usual nor a standard name is still not seen.
