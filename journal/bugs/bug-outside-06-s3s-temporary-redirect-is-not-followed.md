# outside-06: S3's temporary redirect is not followed

- Class: other promise
- State: fixed
- Test: `tests/system/test_credentials_stay.py::test_s3_may_redirect_to_itself_but_not_to_another_server`
- Found by: an independent test (outside)

**How it showed.** A 307, as for a new bucket, ended the read.

**Cause.** Signed requests followed no redirect.

**Fix.** They follow a 307 to the same server, or among Amazon's S3 hosts by TLS. Only the first was tried, on a mock.

**Cost.** None.
