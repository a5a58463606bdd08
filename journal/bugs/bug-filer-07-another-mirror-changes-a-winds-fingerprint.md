# filer-07: another mirror changes a wind's fingerprint

- Class: other promise
- State: fixed in part: a large wind needs `pin = "bytes"`
- Test: `tests/system/test_pins.py::test_equal_bytes_give_one_fingerprint_whichever_mirror_has_them`
- Found by: an independent test of 0.13.0's last fixes, and repeated by another (filer)

**How it showed.** A server with a weak ETag, or none, redirected to one mirror, and later to another with the same bytes, size and time. `fingerprint` changed, so the Slurm script would trace the job anew, against P255 and P56. With a strong ETag it stays, and with 0.11.0 it stays in all three cases. The Slurm script itself was not run.

**Cause.** `object_in()` (src/platform/real/objects/web_store.cpp) hashes the mirror's URL into the edition, unless the ETag is strong. As in [fifteenth-06](bug-fifteenth-06-slurm-starts-anew-when-a-server-sends-it-to-a-mirror.md), the fingerprint takes in how the file was found.

**Why it stayed open in 0.13.0.** It was found after the last fixes of 0.13.0, and none was tried.

**Fix.** As for fifteenth-06. A large wind needs `pin = "bytes"`. See [the design](../pinning-the-bytes.md).
