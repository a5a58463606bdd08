# fifteenth-06: Slurm starts anew when a server sends it to a mirror

- Class: other promise
- State: fixed in part: a large wind needs `pin = "bytes"`
- Test: `tests/system/test_pins.py::test_equal_bytes_give_one_fingerprint_whichever_mirror_has_them`
- Found by: an independent test (fifteenth)

**How it showed.** The wind's server gave the file itself to one allocation, and sent the next to a mirror with the same size, time, ETag and bytes. The same `sbatch` command traced the job from its start, against P255 and P56. It went on before the fix of left-16.

**Cause.** `object_in()` in src/platform/real/objects/web_store.cpp sets `by_count` in the edition behind any redirect, and a sample is then taken. `print_fingerprint` in src/cli/jobs.cpp hashes both.

**The fix that was tried.** The fingerprint takes a sample of each of the wind's files on a web server, redirected or not, and leaves out how the file was found. The job's own pins are as before. Leaving the samples out instead would let a redirect to another wind pass for the old job, which is worse than tracing anew.

**Left.** The pins of a Zarr store and of joined GRIB files have their samples hashed in, and the files of a mesh are not sampled again. To sample those in every job would cost each node sixteen requests for each chunk. The script passes, since it has a plain file.

**Cost.** For a wind on a web server, each allocation reads up to 256 MiB more, or makes sixteen small requests for each file. The one that submits does so twice.

**Undone.** On a server that ignores ranges, that fix fetched the wind eight times in each allocation ([twentieth-03](bug-twentieth-03-the-fingerprint-fetches-a-wind-eight-times-over.md)). The fix of left-16 stays, since a wrong wind is worse than tracing anew.

**Fix.** The pin of an object with checksums no longer says where it was found. A large wind needs `pin = "bytes"` for that. See [the design](../pinning-the-bytes.md).
