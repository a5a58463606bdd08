# porter-03: ICON's w is half a level off after xarray joins its files

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_heights_in_doubt.py::test_half_levels_that_xarray_joined_with_the_full_ones`
- Found by: an independent test (porter)

**How it showed.** ICON's u, v, w, `z_mc` and `topography_c` lay in a file each, and each file called its levels `height`. By their paths they were traced rightly. `xr.open_mfdataset` joined the 12 full and the 13 half levels into one axis, with a level of NaN under u, v and `z_mc`. A particle then ended at 5,903 m and not 5,245 m, against P93 and P103. With `z_ifc` the join is refused.

**Cause.** `is_on_faces()` (src/dataset/heights.cpp) takes a shared dimension for proof that w was moved to the full levels. `put_upright()` accepts a level on which the heights are missing everywhere, and w is not. An inner join gives the same answer, but leaves no such sign.

**Fix.** If five columns of the heights all lack the same single level, and u and v lack it too, no other variable may have a value there.

**Cost.** `submit` reads one more column. An inner join gives the very file that a w on full levels would, so it is listed in docs/on-trust.md.
