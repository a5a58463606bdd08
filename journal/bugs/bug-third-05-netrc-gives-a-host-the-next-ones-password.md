# third-05: a `.netrc` entry without a password takes that of a commented-out entry below it

- Class: security
- State: open
- Test: `tests/bugs/third-05-netrc-gives-a-host-the-next-ones-password.py`, expected to fail
- Found by: an independent test (third)

**How it showed.** A .netrc has a token for a login, with an empty password or none, and below it an entry whose `machine` line is commented out. That entry's
password is sent to the first host. With the empty password, 0.11.0 sent the token.

Promise: P331.

**Cause.** src/platform/real/objects/netrc.cpp, login_for(), ends an entry only when both its values are non-empty, and lets a second login replace the first.

**Fix.** None yet. The plan is to end an entry at its second `login`.
