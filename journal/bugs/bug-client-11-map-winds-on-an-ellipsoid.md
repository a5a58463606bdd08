# client-11: winds along a map on an ellipsoid are turned by up to 0.2 degrees

- Class: wrong answer
- State: open
- Test: `tests/bugs/client-11-map-winds-on-an-ellipsoid-are-turned.py`, expected to fail
- Found by: an independent test (client)

**How it showed.** One wind on WGS84, given along the map and as east and north, ends 1.9 km apart after 850 km.

**Cause.** Particles move on a sphere, with geodetic latitudes taken as its own. A map that is conformal on the ellipsoid is not so there.

**Fix.** None yet. The mesh must keep the ellipsoid's flattening, and the kernel's directions heed it.

**Cost.** None.
