# fifteenth-03: a password in a comment is exported

- Class: other promise
- State: fixed
- Test: `tests/system/test_credentials_stay.py`, `test_no_comment_is_stored_or_exported`
- Found by: an independent test (fifteenth)

**How it showed.** A job's file had a URL with a password in a line that was commented out. The export's `tidewright_job` held the password if it had a slash, if it had `#` or `;` and the URL had parameters, or if the scheme was s3 or ftp. `reading.md` says that credentials never enter a job. 0.11.0 hid none.

**Cause.** `without_secrets()` and `without_secrets_to_its_end()` in src/platform/url.cpp heed only http and https, and look for `@` only before the first slash. They also cut the parameters first, which may take the `@` away.

**Fix.** Logins are taken out of comments first, for every URL of any scheme, up to the line's last `@`. If that stretch has `/`, `?`, `#` or `;`, it could as well be a port and a path, so the rest of the line is hidden. A comment's parameters are hidden for any scheme too.

**Cost.** A comment with a port in a URL and a later `@` loses its end in the export.
