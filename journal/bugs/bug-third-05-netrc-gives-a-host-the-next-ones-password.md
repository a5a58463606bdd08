# third-05: a `.netrc` entry without a password takes that of a commented-out entry below it

- Class: security
- State: fixed
- Test: `tests/system/test_credentials_stay.py`, `test_the_login_that_netrc_gives_a_host`
- Found by: an independent test (third)

**How it showed.** A .netrc has a token for a login, with an empty password or none, and below it an entry whose `machine` line is commented out. That entry's
password is sent to the first host. With the empty password, 0.11.0 sent the token.

Promise: P331.

**Cause.** src/platform/real/objects/netrc.cpp, login_for(), ends an entry only when both its values are non-empty, and lets a second login replace the first.

**Fix.** An entry ends at a second login or password, or, once it has either, at a commented-out `machine`. A later whole entry for a host replaces a partial one.

**Cost.** A comment that begins with "machine" between a login and its password ends the entry.
