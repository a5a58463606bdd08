# fourteenth-06: a URL over several lines is stored in the clear

- Class: security
- State: fixed
- Test: `tests/system/test_credentials_stay.py`, `test_a_url_that_is_wrapped_in_triple_quotes_is_hidden`
- Found by: an independent test (fourteenth)

**How it showed.** A job file wrapped a URL in TOML's triple quotes, beginning on the line after them. The parameters on its later lines were in the clear in etcd, the nodes' data and a reader's export.

Promises: P102, P330.

**Cause.** `closing_quote()` in src/platform/url.cpp sees an opening quote only just before the URL. After a line break the URL counts as unquoted, and ends with its line.

**Fix.** Blanks, line breaks and backslashes may lie between triple quotes and their URL.

**Cost.** None.
