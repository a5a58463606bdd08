# twentieth-05: a login with a space or a slash in its name is exported from a comment

- Class: security
- State: fixed
- Test: `tests/system/test_credentials_stay.py`
- Found by: an independent test (twentieth)

**How it showed.** The comments `# https://Jo Bloggs:pw@host/` and `# https://tok/en@host/` were whole in the export's `tidewright_job`. Earlier versions did the same.

**Cause.** `without_logins` (src/platform/url.cpp) takes a space or a slash before the first colon for the end of the host. Neither is a valid URL, and both look like a plain URL that is followed by a mail address. No fix was tried.

**Fixed in 0.14.0.** [No comment is stored](../outputs-and-inputs.md#comments).
