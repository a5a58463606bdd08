# wind-11: dropped columns are bridged

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-11-dropped-columns-are-bridged.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** xarray's `where(sea, drop=True)` and `dropna` remove the columns that are all land, and a mosaic may lack a tile. The axis of 0.25° then has one
cell of 4°. It is taken for an uneven grid: currents are interpolated across the hole, and a particle crosses 400 km of land.

Promises: P93, P321.

**Cause.** src/dataset/cf/grid.cpp, find_gap(): a cell that dwarfs its neighbours is a gap only if it is also 20° wide, and only on a sphere.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
