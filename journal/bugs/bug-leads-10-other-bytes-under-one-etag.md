# leads-10: a server gives other bytes under the same strong ETag

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_pins.py::test_a_server_that_lies_is_noticed`
- Found by: a trial of [the leads of 0.11.0](../leads-of-0.11.0.md)

**How it showed.** After `submit`, a mock server changed eight bytes of a wind, and kept its length and its strong ETag, which HTTP forbids. The job was done on them (P97). With `fletcher32` in the file, the job failed as it should.

**Cause.** A strong ETag is believed, so no checksum is taken at `submit`.

**Why it stayed open in 0.13.0.** For bytes that `submit` does not read, no program can tell: an ETag is opaque, so a sound server of the changed file gives the very same answers. That is the limit of [lead-10](bug-lead-10-a-job-is-done-on-a-replaced.md).
A small wind could be read whole at `submit`, and then by every node, to compare it. That would give up reading each wind about once (P100) for all sound servers, and was not built.

**Fix.** A small wind has a checksum for each block, and so has any with `pin = "bytes"`. A node checks only the blocks that it reads. Without the key, a large wind is taken on trust, for the reason above. See [the design](../pinning-the-bytes.md).
