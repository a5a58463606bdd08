# freight-04: an input that is named as netCDF spells it is replaced

- Class: lost data
- State: open
- Test: `tests/bugs/freight-04-an-input-in-netcdfs-spelling-is-replaced.py`
- Found by: an independent test

**How it showed.** With `inputs = ["s3://lab/table.nc#mode=bytes"]`, or the same object's web URL with that ending, `export -o s3://lab/table.nc --overwrite` replaced the table (P452, P63). netCDF's library needs that ending to read such a URL.
A pattern of web URLs, `http://host/lab/{a,b}.nc`, protects nothing either, and is taken in silence. 0.16.0 has it too, even for a plain URL (link-04).

**Cause.** `input_at` and `may_lead_to` (src/job/inputs.cpp) take a fragment or a pattern for part of the object's name.

**What might mend it.** Drop the fragment before comparing, and match a pattern of web URLs against the object's name.
