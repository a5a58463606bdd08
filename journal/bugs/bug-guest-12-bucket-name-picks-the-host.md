# guest-12: a bucket's name sends the AWS key id and token to any host

- Class: security
- State: fixed
- Test: `tests/system/test_absence.py::test_a_buckets_name_cannot_lead_to_another_host`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** `s3://127%2e0%2e0%2e1:PORT#/w.nc` sent a signed request to that host.

**Cause.** The name went into the URL's host unchecked.

**Fix.** A name may have only letters, digits, `.`, `-` and `_`; and a tenant's `:` if an endpoint is set, where it is part of the path.

**Cost.** None.
