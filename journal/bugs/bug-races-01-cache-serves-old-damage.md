# races-01: after a damaged file is restored, the disk cache serves the damage

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_kept_wind.py::test_the_disk_cache_does_not_serve_the_damage_of_a_file_that_has_been_restored`, `tests/system/test_kept_wind.py::test_nor_that_of_an_object_that_has_been_restored_with_its_etag`, `Sharing.AFileThatIsReplacedWithItsSizeAndTimeIsReadAgainForANewJob`, `Sharing.WhatAJobThatHasEndedReadIsNotServed`
- Found by: the independent review of threads, caches and clocks in 0.4.0

**How it showed.** A file was restored with `cp -p`, and new jobs still got its zeros from the disk cache. The slabs in memory had the same flaw.

**Cause.** Both were named by path, size and modification time, all of which a copy keeps.

**Fix.** A file has an *edition*, from its inode and time of change. The disk cache uses the node's own, and slabs the one that `submit` saw. Slabs are shared only among jobs that have the file open together. If reading ends in damage, the objects' ranges are dropped, and the source is tried once. A server that gives the same ETag for other bytes that decode cannot be found out.

**Cost.** Jobs have a new field, of 4 bytes for each file up to 32,768 files, which older readers skip. The disk cache makes a `stat` for each read, so a file must be there even if it is cached. `chmod` or a new link makes it read the file again. What 0.4.0 cached is not used, and is evicted first.
