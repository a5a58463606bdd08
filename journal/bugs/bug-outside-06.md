# outside-06: S3's redirect is not followed

- Class: other promise
- State: open
- Test: `tests/bugs/outside-06-s3-redirect-not-followed.py`, expected to fail
- Found by: an independent test (outside)

**How it showed.** S3 may answer 307 with a Location, as it does for a new bucket, and its clients are to ask again there. The program gives up at once.
Here the redirect stays on the same server, so following it sends the keys nowhere new.

**Cause.** Not yet traced in the code.

**Fix.** None yet. The plan is to tell "changed" from "away" by one clock for each object, and bound every wait.
