# cloud-09: secrets in URLs reach readers

- Class: security
- State: open
- Test: `tests/bugs/cloud-09-secrets-in-urls-reach-readers.py`, expected to fail
- Found by: an independent test (cloud)

**How it showed.** URLs that hold a password or a signature are accepted, and stored with the job, where anyone with the readers' file sees them:
`?passwd=`, `?authz=` (a bearer token) and `hmac=` (a signed link). They are in every export too.

Promises: P330 (a URL with a password or signature is refused), P102; reading.md, "They never enter a job or a log".

**Cause.** src/platform/real/objects/web_store.cpp, check_for_secrets() knows six endings of names, and lets every other query pass.

**Fix.** None yet. The plan is to parse each URL once, and treat a setting that cannot be read as an error.
