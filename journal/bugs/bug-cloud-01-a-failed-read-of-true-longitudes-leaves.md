# cloud-01: a failed read of true longitudes leaves nominal axes

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_is_not_absent.py::test_each_request_fails_in_turn`
- Found by: an independent test (cloud)

**How it showed.** The server answered 500 for the chunk of `geolon`, and a curved grid was traced on its nominal axes.

**Cause.** `differs_from_axis` took every error for "does not differ".

**Fix.** [The description now fails](../unknown-is-not-absent.md) after any error that nobody allowed for. A sheet that is damaged, or in a codec that we lack, counts as differing, so the reader of the mesh reports it.

**Cost.** A damaged `geolon` is newly refused. `projection = "ignore"` passes it over.
