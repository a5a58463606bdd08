# clouds-01: a proxy sees a container's token and an instance's keys

- Class: security
- State: fixed
- Test: `tests/system/test_credentials.py::test_no_proxy_sees_what_a_metadata_service_is_told_or_tells`
- Found by: an independent review

**Closed** by telling libcurl to use no proxy for those requests.

**How it showed.** With `http_proxy` set, a mock proxy received the container's token, and the requests for an instance's keys. It would have relayed the keys too, in the clear.

**Cause.** The requests were marked `avoids_proxies`, and nothing read the mark.
