# wind-06: after `ncpdq`, land becomes a current

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-06-land-becomes-current-after-ncpdq.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** A NetCDF-4 file with _FillValue = 1e20, as NEMO's and CMIP's have, is packed by NCO's `ncpdq`. The shorts keep the float 1e20 as their
_FillValue, and land is stored as 0, which unpacks to add_offset. The job is accepted, and the particle sails across the land.
The sign is in the header: a fill value that no stored number can equal, packed or unpacked.
This script writes what `ncpdq` was seen to write, so it needs no NCO.

Promises: P321 (missing values "are never traced as data"), P93.

**Cause.** src/dataset/cf/packing.cpp, Packing::read_missing(): a mark that cannot be stored is "given as unpacked", and if it then
still cannot be stored, it is kept and never matches.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
