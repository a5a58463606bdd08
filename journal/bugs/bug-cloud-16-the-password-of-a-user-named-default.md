# cloud-16: the password of a user named default goes everywhere

- Class: security
- State: fixed
- Test: `tests/system/test_credentials_stay.py::test_the_login_that_netrc_gives_a_host`
- Found by: an independent test (cloud)

**How it showed.** Every web server was sent it.

**Cause.** libcurl 7.88 takes that value for a keyword.

**Fix.** We read `~/.netrc` ourselves, and give libcurl one login for each request.

**Cost.** None.
