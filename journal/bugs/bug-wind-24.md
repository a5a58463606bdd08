# wind-24: ROMS's land masks are ignored

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-24-roms-land-masks-are-ignored.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** Packed ROMS files have no fill value on land, and what is there unpacks to a current; the code says so itself, and applies `mask_rho` to u and v.
But it does not for u_eastward and v_northward in the same file, nor does it use `mask_u` and `mask_v` if only those were kept. Particles cross the land.

Promises: P93, P104, P326.

**Cause.** src/dataset/mesh/describe.cpp, MeshFinder::run() applies a mask only if the staggering is ROMS's, and only `mask_rho`.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
