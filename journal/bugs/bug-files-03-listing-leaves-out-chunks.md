# files-03: a Zarr store on S3 with `//` in its URL is read as all fill values

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_what_a_listing_leaves_out_is_asked_about`
- Found by: the independent review of the reading of winds in 0.4.0

**How it showed.** With `//`, `/./` or `/../` in the URL, the metadata was found and no chunk was. The job was `done` in a calm.

**Cause.** Requests have their paths normalised, and listings take their prefix literally. What a listing lacked was pinned as absent.

**Fix.** Each chunk that a listing leaves out is asked about by name. A node does so only if the listing differs from the pin.

**Cost.** `submit` makes one request for each absent chunk on S3, 32 at once, as it does on a web server. Not measured.
