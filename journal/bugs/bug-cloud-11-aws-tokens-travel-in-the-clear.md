# cloud-11: AWS tokens travel in the clear

- Class: security
- State: fixed
- Test: `tests/system/test_credentials_stay.py::test_an_endpoint_with_no_scheme_is_spoken_to_by_tls`
- Found by: an independent test (cloud)

**How it showed.** An S3 or STS endpoint without a scheme was spoken to in plain HTTP.

**Cause.** libcurl guesses `http://`.

**Fix.** Every request now defaults to `https://`. Only an instance's metadata service, which has no TLS, keeps HTTP.

**Cost.** A plain server must be written with `http://`.
