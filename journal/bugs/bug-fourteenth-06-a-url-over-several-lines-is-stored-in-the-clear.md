# fourteenth-06: a URL over several lines is stored in the clear

- Class: security
- State: open
- Test: `tests/bugs/fourteenth-06-a-url-over-several-lines-is-stored-in-the-clear.py`, expected to fail
- Found by: an independent test (fourteenth)

**How it showed.** A job file wrapped a URL in TOML's triple quotes, beginning on the line after them. The parameters on its later lines were in the clear in etcd, the nodes' data and a reader's export.

Promises: P102, P330.

**Cause.** `closing_quote()` in src/platform/url.cpp sees an opening quote only just before the URL. After a line break the URL counts as unquoted, and ends with its line.
