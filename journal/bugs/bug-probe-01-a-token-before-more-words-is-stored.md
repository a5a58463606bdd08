# probe-01: a token that more words follow is stored

- Class: security
- State: fixed
- Test: `tests/system/test_secrets_in_any_key.py`, `tests/unit/job/urls_test.cpp`
- Found by: an independent test

**How it showed.** A comment in a physics, or a job's name, such as `See https://host/get?TOKEN for more.` reached `status` or the export with its token (P102, P330). So did a token of 32 characters before `[1]`. Without the full stop it is hidden.

**Cause.** The fix of [last-08](bug-last-08-secrets-in-rare-forms-of-url-are-stored.md) takes an unquoted URL to the end of its line. `sign_before_hidden` then judges all those words as the token, and finds a wildcard or a file's name. The function of 0.17.0 hides both.

**Fix.** Both the first word and the whole line are judged, and the earlier cut wins. The same mistake had a second form: a cut at an anchor could halve a later URL on the line, which then no longer showed its login or token. Such a URL now goes whole. The test puts 18 forms of URL among 108 pairs of other words, and demands that whatever 0.17.0's rule hides is hidden.

**Cost.** A sound second URL with an anchor loses its host and path in a stored text.
