# field-33: a sign in the file's own words was passed over

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_meanings.py`, `test_a_sign_in_doubt_is_asked_for`, `test_a_dataarray_brings_its_files_words`
- Found by: an independent test of 0.16.0

**How it showed.** A global `sign_convention = "positive downward"` left uptake to be emitted.

**Cause.** Only the variable's attributes were heard, and only two of them for a sink.

**Fix.** Every question hears the whole header. An unchanged DataArray brings its file's attributes. See [what a flux map means](../what-a-flux-map-means.md).
