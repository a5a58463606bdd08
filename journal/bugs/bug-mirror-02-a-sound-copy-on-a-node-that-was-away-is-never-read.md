# mirror-02: sound copies on nodes that come after `submit` are never read

- Class: hang or crash
- State: fixed in part
- Test: `tests/system/test_wind_disks.py::test_sound_copies_that_come_after_submit_serve`, whose case `shared` is expected to fail
- Found by: an independent test

**How it showed.** Two nodes joined with sound copies of a wind of over 2 GiB, made beforehand. When the first two were lost, the job paused for good, and blamed a third node that never had the wind (P12, P15, P21). While an original lives, the job ends. 0.16.0 does not have it.

**Cause.** By design, `pin_for_cluster` asks only the nodes of the moment, and a job cannot gain checksums later. So sound copies now need `pin = "bytes"` wherever machines come and go.

**Fix.** The job that showed it now has checksums, since one node lacked a wind on a local disk ([mirror-01](bug-mirror-01-a-copy-that-is-not-mounted-at-submit-is-never-read.md)). A node that refuses a copy names `pin = "bytes"`.

**Left.** If every node had the original at `submit`, or the wind is on a shared file system, later copies are still not read. The job ends on the nodes with the original, and pauses without them. A job would have to gain checksums when such a node joins, which was not tried.
