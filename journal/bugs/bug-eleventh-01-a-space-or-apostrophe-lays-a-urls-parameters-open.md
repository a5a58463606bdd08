# eleventh-01: a space or an apostrophe lays a URL's parameters open

- Class: security
- State: open
- Test: `tests/bugs/eleventh-01-a-space-or-apostrophe-lays-a-urls-parameters-open.py`, expected to fail
- Found by: an independent test (eleventh)

**How it showed.** With `w.nc?run='a'&k=SECRET` or `w.nc?run=my run&k=SECRET`, the job was done. The secret was in the clear in etcd, the nodes' data and the export. While the job was paused, it was also in its status and a node's log.

Promises: P102, P330.

**Cause.** `without_secrets()` in src/platform/url.cpp ends a URL at the first space or quote. The files' paths are sealed whole, but the job's text and all messages rely on that function.
