# fifteenth-07: a redirect that HEAD does not show

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_pins.py::test_a_redirect_that_head_does_not_show`
- Found by: an independent test (fifteenth)

**How it showed.** A server answered HEAD itself, and redirected only GET. After `submit` the redirect moved on to a file with the same size, time and ETag, and the job was done on its wind, against P97 and P2. If HEAD is redirected too, the job fails. 0.11.0 did the same.

**Cause.** In src/platform/real/objects/web_store.cpp, only the answer to `stat()` decides whether a sample is taken, though all of `submit`'s own reads are redirected. Without a sample, `read()` heeds no redirect.

**Why it stayed open in 0.13.0.** No fix was tried. Whether an object gets a sample is settled by `stat()`, before any GET. Asking by GET there changes every look-up on every web server, and pausing a node at any redirect without a sample would hold up true mirrors. The likely fix is for `submit` to note that one of its own reads was redirected, and take the sample then.

**Fix.** A web server is asked by a ranged GET, as reads ask. A small wind has checksums in any case. See [the design](../pinning-the-bytes.md).
