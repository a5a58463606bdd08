# cloud-09: secrets in URLs reach readers

- Class: security
- State: fixed in part: readers still see whole URLs, so a secret that is not recognised as one reaches them
- Test: `tests/system/test_credentials_stay.py::test_a_url_with_a_secret_is_refused_unsent_and_unrepeated`
- Found by: an independent test (cloud)

**How it showed.** URLs with `?passwd=`, `?authz=` or `hmac=` were stored, and shown in exports.

**Cause.** The check knew six endings of names, in undecoded text.

**Fix.** `platform/url` parses the URL, and decodes the parameters of its query, path and fragment. It refuses some thirty kinds of name, and a run of 20 letters and digits under any name but those of versions and files. To allow only known queries would refuse too much.

**Cost.** Such URLs are newly refused. A short secret under an unusual name, or one within the path, cannot be told from the name of data, and readers still see it.
