# cloud-24: a later redirect leads from HTTPS to HTTP

- Class: security
- State: fixed
- Test: `tests/system/test_credentials_stay.py::test_no_later_redirect_leads_from_https_to_http`
- Found by: an independent test (cloud, as a lead)

**How it showed.** From HTTP to HTTPS to HTTP, a login host's password was sent in the clear.

**Cause.** Only the first URL was looked at.

**Fix.** Each hop is judged. Plain HTTP may follow HTTPS only back at the server that the job names.

**Cost.** Other such chains are refused.
