# eleventh-06: a redirect to ever new paths multiplies downloads

- Class: other promise
- State: fixed
- Test: `tests/system/test_odd_answers.py::test_a_redirect_to_ever_new_paths_does_not_cost_a_download_for_each_read`, `test_each_read_behind_a_redirect_is_compared`
- Found by: an independent test

**How it showed.** Behind a redirect whose path changed with each request, with a weak ETag, a job downloaded 104 times its file's size.

**Cause.** Each path is a new edition, and `Samples::check` read the whole file for each.

**Fix.** Once three editions with one Last-Modified have matched whole, later ones are compared with them by 4 KiB. To ignore the path would be cheaper, but would leave mirrors with one weak ETag unchecked.

**Cost.** Each read behind such a redirect makes sixteen small requests more. A fourth copy with the same size, ETag and time passes if it differs only outside those 4 KiB.

**Later.** That fix was replaced, since it also let one request vouch for the next, which a redirect may lead elsewhere. A node now reads such a file whole once, and keeps a checksum of each 4 KiB (`BlockSums`). Each read is widened to whole blocks and held against them, however many copies there are. That takes no further requests, and at most 16 MiB of memory.
