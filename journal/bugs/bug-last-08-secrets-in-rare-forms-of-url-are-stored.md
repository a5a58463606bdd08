# last-08: secrets in three rare forms of URL are stored

- Class: security
- State: fixed
- Test: `tests/system/test_secrets_in_any_key.py::test_a_secret_in_a_rare_form_of_url_is_hidden`; `tests/unit/job/urls_test.cpp`
- Found by: an independent test

**How it showed.** In a job's name, these reached the attributes of its export (P102, P330): `https://first.last:123/SECRET@host/`, a token after `#` with no name, and an unquoted URL inside other text whose secret has a space.

**Cause.** `without_secrets` reads them as a host with a port and a path, as an anchor, and as a URL that ends at the space. Each has a sound twin of the same form.

**Fix.** One function served both the program's messages and users' texts. In a text that is stored, doubt now goes to the secret: an unquoted URL lasts to the end of its line, an anchor is hidden, and so is all of a URL with a port and an `@`.

**Cost.** The sound twins lose those parts in a job's name, text and source. An input that is hidden so is taken to be any object with an `@`, which an export then does not replace. A C++ physics' parameters and literals must reach the nodes unchanged, so these forms stay there unless they are clearly secrets, which are refused.
