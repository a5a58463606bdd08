# last-08: secrets in three rare forms of URL are stored

- Class: security
- State: open
- Test: `tests/system/test_secrets_in_any_key.py::test_a_secret_in_a_rare_form_of_url_is_hidden`
- Found by: an independent test

**How it showed.** In a job's name, these reached the attributes of its export (P102, P330): `https://first.last:123/SECRET@host/`, a token after `#` with no name, and an unquoted URL inside other text whose secret has a space.

**Cause.** `without_secrets` reads them as a host with a port and a path, as an anchor, and as a URL that ends at the space. Each has a sound twin of the same form.

**Why it is open.** No fix has been tried. More cases would not end this. To hide all that follows a URL's scheme, in every text that the nodes do not need, would.
