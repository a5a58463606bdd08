# ocean-38: the fold is not joined in a region cut from a tripolar grid

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_seams.py::test_an_open_fold_in_a_region`, `tests/system/test_ocean_seams.py::test_a_closed_fold_in_a_region`
- Found by: an independent tester of the physics and grids

**How it showed.** In the Arctic cut from eORCA1 by `cdo sellonlatbox`, particles ended as `left_domain` in mid-ocean. Where one copy of the currents at a closed fold was empty, the fold was a wall, and ends were up to 1,100 km off.

**Cause.** A fold was looked for only in a grid with a periodic seam, and the cut drops the columns there.

**Fix.** Without a seam, each edge is searched for points that face each other with one sum of columns, poleward of about 45°. That fold is joined as a whole grid's is. A column whose opposite was cut off has nothing across the fold. Cuts of the real eORCA1 at six latitudes, by CDO and by xarray, now end within a millimetre of the whole grid's paths.

**Cost.** A cut C-grid that stops short of its fold is refused, as a whole one is. So is an open fold that cannot be brought to the last row, or whose columns were rolled before the cut. Rows that only repeat those across a fold are dropped, as in a whole grid, so such a region may end a row sooner, and its last bits may change.
