# link-04: an input that was named by its URL was replaced

- Class: lost data
- State: fixed
- Test: `tests/system/test_exports_keep_what_is_there.py::test_an_input_named_by_its_url_is_kept`
- Found by: an independent test of 0.16.0

**How it showed.** `inputs = ["s3://lab/table.nc"]` did not keep `export --overwrite` off that object.

**Cause.** The job stored its own folder with the URL appended.

**Fix.** A URL is stored as it is, and a pattern in a bucket is expanded. A physics' parameter that is a URL is guarded as a path is. So is the object behind a web URL, in either of S3's styles, and what 0.16.0 stored in the wrong form.

**Cost.** `submit` lists a bucket if `inputs` has a pattern there, and refuses one that matches nothing.
