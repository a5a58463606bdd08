# pages-04: a file of over 64 MiB is refused if its server ignores ranges

- Class: other promise
- State: open
- Test: `tests/system/test_promises_kept_in_part.py::test_a_large_file_is_read_from_a_server_that_ignores_ranges`
- Found by: a check of the documents against the program

**How it showed.** A file of 65 MiB was traced from a server that honours ranges. When that server sent the whole file for each request, the job was refused with exit 2.

Promise: P99 (a store that ignores ranges costs only time). P329 promises this very refusal, so one of the two must be broken.

**Cause.** Each read from such a server begins at the file's start, so the bytes moved grow with the square of its size. `unranged_bytes_max` in `web_store.cpp` bounds that.

**Fix.** None was tried. Without the bound, 1 GiB in reads of 2 MiB would move 256 GiB. To download the file once needs a disk on every reader, which is optional. Copy such files, or serve them with ranges.
