# sixth-09: an export that is made without a cluster shows a URL's parameters

- Class: security
- State: open
- Test: `tests/bugs/sixth-09-a-local-export-shows-a-urls-parameters.py`, expected to fail
- Found by: an independent test (sixth)

**How it showed.** reading.md says that a URL's parameters are shown as `?...` in exports. An export of `reference`, and so of tw.trace() without a cluster,
has the whole URL in its attribute tidewright_job, with any secret that was not recognised. The control is `run`.

Promise: reading.md, "Credentials"; cloud-09 is marked as fixed.

**Cause.** only src/control/links.cpp, Links::reply() hides them. Exports copy job.text as it is.

**Fix.** None yet. The plan is to hide them in every export.
