# files-67: another user can forge the disk cache once it has been deleted

- Class: security
- State: fixed
- Test: `tests/unit/platform/disk_cache_test.cpp`, `DiskCacheTest.UsesNothingThatIsAnotherUsers` and `WritesThroughNoLink`
- Found by: an independent tester of the operator's tools

**How it showed.** The cache was deleted from a sticky data folder while its node ran. Another user made its folders again. With forged ranges the next job was done with a wrong digest, and through links the node overwrote its owner's files.

**Cause.** The cache's folder was checked only as the node started. After that it was used by its path.

**Fix.** Each range is opened through descriptors of its two folders. They and the file must belong to the node's user or to root, and only the cache itself may be a link.

**Cost.** Ten more system calls for each range that is read or kept. While a stranger's folder is there, the node has no cache.
