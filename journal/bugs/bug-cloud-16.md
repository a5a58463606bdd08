# cloud-16: the password of a user named `default` goes to every host

- Class: security
- State: open
- Test: `tests/bugs/cloud-16-password-of-a-user-named-default.py`, expected to fail
- Found by: an independent test (cloud)

**How it showed.** ~/.netrc has one entry, for one host, whose user is called "default". Every other web server is sent that host's password,
whether the job names it or a redirect leads there.

Promises: P188 (a password goes only to its own host), P331.

**Cause.** src/platform/real/objects/http.cpp, configure() leaves ~/.netrc to libcurl (CURLOPT_NETRC). Version 7.88 takes the word "default"
for the start of a default entry, even where it is a value in another host's entry.

**Fix.** None yet. The plan is to parse each URL once, and treat a setting that cannot be read as an error.
