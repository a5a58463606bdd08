# step-13: missing temperatures far from a grid fail the job

- Class: other promise
- State: fixed
- Test: `tests/system/test_harmless_gaps.py`, `test_a_grid_needs_temperatures_only_where_it_is`
- Found by: an independent test (step)

**How it showed.** A job with a [[grid]] over Europe fails because some temperatures are missing over the Pacific.

The physics is plain rk4, which reads no temperature, and the particles near the gap are 140 degrees from the grid, so
they add nothing to it. The failure blames "the physics' record()". Broken: P282, P283, P306: only a bad weight or
class may fail such a job. The control has the same gap, and layers that lie under it.

**Cause.** src/physics/visits/grid_adder.cpp, weigh_air(): it excuses particles outside the grid's layers, but not those
outside its x and y.

**Fix.** A missing density fails the job only if the particle adds something to a cell. The grid's own look-up says whether it is in one.

**Cost.** None.
