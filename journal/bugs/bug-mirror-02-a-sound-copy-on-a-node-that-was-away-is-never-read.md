# mirror-02: sound copies on nodes that come after `submit` are never read

- Class: hang or crash
- State: open
- Test: `tests/bugs/mirror-02-a-sound-copy-on-a-node-that-was-away-is-never-read.py`
- Found by: an independent test

**How it showed.** Two nodes joined with sound copies of a wind of over 2 GiB, made beforehand. When the first two were lost, the job paused for good, and blamed a third node that never had the wind (P12, P15, P21). While an original lives, the job ends. 0.16.0 does not have it.

**Cause.** By design, `pin_for_cluster` asks only the nodes of the moment, and a job cannot gain checksums later. So sound copies now need `pin = "bytes"` wherever machines come and go.

**Why it is open.** No fix has been tried.
