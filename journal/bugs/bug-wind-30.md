# wind-30: a quarter of a HEALPix grid passes for a whole one

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-30-quarter-of-healpix-despite-its-nside.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** The first quarter of a HEALPix grid of nside 32 is taken for a whole one of nside 16. docs/on-trust.md says to keep `healpix_nside`.
It is kept, as an attribute of the file or of the winds, and is not heard.

Promises: P187, P93.

**Cause.** src/dataset/cf/rings.cpp, read_healpix() calls check_size() only for a mapping or an index of cells.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
