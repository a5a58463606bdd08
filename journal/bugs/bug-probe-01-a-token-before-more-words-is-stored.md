# probe-01: a token that more words follow is stored

- Class: security
- State: open
- Test: `tests/bugs/probe-01-a-token-before-more-words-is-stored.py`
- Found by: an independent test

**How it showed.** A comment in a physics, or a job's name, such as `See https://host/get?TOKEN for more.` reached `status` or the export with its token (P102, P330). So did a token of 32 characters before `[1]`. Without the full stop it is hidden.

**Cause.** The fix of [last-08](bug-last-08-secrets-in-rare-forms-of-url-are-stored.md) takes an unquoted URL to the end of its line. `sign_before_hidden` then judges all those words as the token, and finds a wildcard or a file's name. The function of 0.17.0 hides both. The URL's first word should be judged too.
