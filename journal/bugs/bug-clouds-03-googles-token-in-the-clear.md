# clouds-03: Google's token goes in the clear to an endpoint without a scheme

- Class: security
- State: fixed
- Test: `tests/system/test_credentials.py::test_googles_token_travels_in_the_clear_only_if_the_endpoint_says_so`
- Found by: an independent review

**Closed** by taking such an endpoint for HTTPS, unless it is an emulator, which gets no token.

**How it showed.** It was seen in the code: `CLOUDSDK_API_ENDPOINT_OVERRIDES_STORAGE=host` became `http://host`.

**Cause.** It shared the emulator's default.
