# cloud-25: the default password goes to any redirect's target

- Class: security
- State: fixed
- Test: `tests/system/test_credentials_stay.py::test_the_default_login_goes_only_to_a_host_that_the_job_names`
- Found by: an independent test (cloud, as a lead)

**How it showed.** A mirror was sent the `default` entry of `~/.netrc`.

**Cause.** Each hop read the file afresh.

**Fix.** That entry serves only the host that the job names.

**Cost.** A login host that is reached by a redirect needs its own `machine` line.
