# How far to trust wind files

These choices rest on reasoning and on tests, not on timings.

**A file is pinned by its size and modification time.** A hash would be surer, but `submit` would have to read 120 TB, and
each node a whole file to check one slab. The inode's change time would also catch a forged modification time, but renaming
a file away and back changes it, and that should only pause a job. The price: copies on several machines must keep their times.

**A truncated classic file reads as zeros**, with no error. Adding up the variables' sizes is not enough, since a header may
have room to spare. The library does not say where the data begins. So we work out the header's length from what the library
reports, and read its last field, which is the last variable's offset. The test removes one byte, in each of the three formats.

**UDUNITS parses units, but we name them.** Its own list is XML that every machine would need in a known place, and the bundle
must run without our packages. Ten units and seven prefixes cover lengths, times and pressures. It would also convert a unit to its
reciprocal, so we ask it for a ratio. It knows only one calendar, so dates are ours.

**The list of files is compressed with zstd** instead of being given a clever form. The target's 28,800 files, with made-up
sizes and times, take less than 512 KiB; a unit test holds it to that.

**Missing slices are not refused.** Finding them means reading everything. A particle that meets one ends as `missing_data`.
Our numpy tracer first ended storm parcels a step earlier than the real one: it multiplied the next snapshot's NaN by a
weight of zero. The real one was right. A value with no weight is not sampled.

**Real winds.** On `era5_utm32`, the largest distance from MPTRAC's trajectories is 0.6 mm, and 0.00003 Pa.
