# cloud-10: an unreadable AWS config changes the server

- Class: security
- State: fixed
- Test: `tests/system/test_credentials_stay.py::test_settings_that_cannot_be_read_are_not_empty`
- Found by: an independent test (cloud)

**How it showed.** With the config barred or on an absent disk, a bucket lost its profile, and another server's bucket was traced.

**Cause.** Nothing looked whether the file was opened.

**Fix.** Only a file that is certainly absent counts as empty. Google's default credentials had the same flaw.

**Cost.** A user who may not look into `HOME` must set `AWS_CONFIG_FILE` and `AWS_SHARED_CREDENTIALS_FILE`, or `CLOUDSDK_CONFIG`, to `/dev/null`.
