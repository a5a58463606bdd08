# freight-04: an input that is named as netCDF spells it is replaced

- Class: lost data
- State: fixed
- Test: `tests/system/test_exports_keep_what_is_there.py::test_an_input_named_by_its_url_is_kept`
- Found by: an independent test

**How it showed.** With `inputs = ["s3://lab/table.nc#mode=bytes"]`, or the same object's web URL with that ending, `export -o s3://lab/table.nc --overwrite` replaced the table (P452, P63). netCDF's library needs that ending to read such a URL.
A pattern of web URLs, `http://host/lab/{a,b}.nc`, protects nothing either, and is taken in silence. 0.16.0 has it too, even for a plain URL (link-04).

**Cause.** `input_at` and `may_lead_to` (src/job/inputs.cpp) take a fragment or a pattern for part of the object's name.

**Fix.** An input is compared whole, and also without what follows a `#`, `?` or `;`. A pattern of web URLs is matched against the object's name. A `file://` URL had the same fault, and now protects its file.

**Cost.** None.
