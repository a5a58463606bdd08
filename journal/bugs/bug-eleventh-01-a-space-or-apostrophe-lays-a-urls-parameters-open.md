# eleventh-01: a space or an apostrophe lays a URL's parameters open

- Class: security
- State: fixed
- Test: `tests/system/test_credentials_stay.py::test_a_space_or_an_apostrophe_does_not_end_what_is_hidden`, `test_no_comment_is_stored_or_exported`
- Found by: an independent test (eleventh)

**How it showed.** With `w.nc?run='a'&k=SECRET` or `w.nc?run=my run&k=SECRET`, the job was done. The secret was in the clear in etcd, the nodes' data and the export. While the job was paused, it was also in its status and a node's log.

Promises: P102, P330.

**Cause.** `without_secrets()` in src/platform/url.cpp ends a URL at the first space or quote. The files' paths are sealed whole, but the job's text and all messages rely on that function.

**Fix.** A quoted URL ends at its own closing quote, and an apostrophe ends no other. A node percent-encodes the spaces and double quotes of a URL with parameters before it reads it, so its messages have the URL as one word. The request is the same.

**Later.** A URL in a comment of the job's file still ended at a space. Nothing there shows its end, so its parameters are now hidden to the end of the line. The stored job loses whatever else that comment said after them.
