# wind-10: a packed `valid_range` on unpacked floats masks everything

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-10-packed-valid-range-on-unpacked-floats.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** Winds are packed as in NCEP's reanalyses: shorts with add_offset = 187.65 and valid_range = -32765s, -8765s. xarray (after `interp`, a mean or
`drop_encoding`) and `ncpdq -U` write them as floats, and keep that range of shorts. Then every value counts as missing. The job is accepted:
all particles end at once as `missing_data`, or with land = "still" they "reach the end" without moving.
The signs are a range of shorts on floats, an `unpacked_valid_range`, and no valid value anywhere.

Promises: P93, P92.

**Cause.** src/dataset/cf/packing.cpp, Packing::read_range() handles a range of floats on integers, and not the reverse.
src/dataset/speed.cpp samples the wind, and does not mind that all of it is missing.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
