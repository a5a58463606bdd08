# sixth-09: a local export shows a URL's parameters

- Class: security
- State: fixed
- Test: `tests/system/test_credentials_stay.py::test_an_export_made_without_a_cluster_hides_a_urls_parameters`
- Found by: an independent test (sixth)

**How it showed.** An export of `reference` had the whole URL in `tidewright_job`.

**Cause.** Only a node's replies hid the parameters.

**Fix.** The export hides them too.

**Cost.** None.
