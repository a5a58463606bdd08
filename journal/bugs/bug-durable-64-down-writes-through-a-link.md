# durable-64: `down` overwrites a file through another user's link

- Class: security
- State: fixed
- Test: `tests/system/test_folders.py::test_down_writes_through_no_link`
- Found by: an independent tester of the operator's tools

**How it showed.** In a shared folder, a colleague put a link to a private file at `nodes/0/pid.new`. The owner's `down` replaced the file's contents with a pid.

**Cause.** `down` works in any folder, and noted the pid of a process that it had found without its pid file.

**Fix.** The draft is removed, and made anew with `O_EXCL`.

**Cost.** None.
