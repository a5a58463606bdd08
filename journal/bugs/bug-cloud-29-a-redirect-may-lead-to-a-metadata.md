# cloud-29: a redirect may lead to a metadata service

- Class: security
- State: fixed
- Test: `tests/system/test_credentials_stay.py::test_no_redirect_leads_to_the_machines_own_link`
- Found by: an independent test (cloud, as a lead)

**How it showed.** A redirect to a link-local address was followed, as a mock proxy saw.

**Cause.** Nothing limited where one may lead.

**Fix.** Link-local addresses and the clouds' other known ones are refused, both as written and once resolved. The test covers only the first.

**Cost.** None.
