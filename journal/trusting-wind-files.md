# How far to trust wind files

*What a file means is now [accepted on evidence](evidence-not-guesses.md), and no longer judged by lists of bad signs.*

These choices rest on reasoning and on tests, not on timings.

**A file is pinned by its size and modification time.** A hash would be surer, but `submit` would have to read 120 TB, and
each node a whole file to check one slab. The inode's change time would also catch a forged modification time, but renaming
a file away and back changes it, and that should only pause a job. The price: copies on several machines must keep their times.

**A truncated classic file reads as zeros**, with no error. Adding up the variables' sizes is not enough, since a header may
have room to spare. We read the header ourselves, and check where each variable ends. The test removes one byte, in each of the three formats.

**UDUNITS parses units, but we name them.** Its own list is XML that every machine would need in a known place, and the bundle
must run without our packages. Ten units and seven prefixes cover lengths, times and pressures. It would also convert a unit to its
reciprocal, so we ask it for a ratio. It knows only one calendar, so dates are ours.

**The list of files is compressed with zstd** instead of being given a clever form. The target's 28,800 files, with made-up
sizes and times, take less than 512 KiB; a unit test holds it to that.

**Seven misreadings had three causes.** An independent review found them. First, we took the first sign and ignored the rest: the dimension's
own time beside a `valid_time`, the first file's direction of w, axes in metres beside a `grid_mapping`. Now all signs are gathered, for each file, and a doubt
is a refusal. Second, an attribute that we could not read counted as absent. Now it is understood or refused. Third, coordinates had a shorter path than
data, with no fill values. Now both go through `Packing`. Looking for more of each kind found files of one level each at different levels, a float's fill value in an array of
doubles, negative depths, and `_Unsigned` shorts, whose default fill value lies in the middle of their range, just where the wind is calm.

**Missing slices are not refused.** Finding them means reading everything. A particle that meets one ends as `missing_data`.
Our numpy tracer first ended storm parcels a step earlier than the real one: it multiplied the next snapshot's NaN by a
weight of zero. The real one was right. A value with no weight is not sampled.

**Real winds.** On `era5_utm32`, the largest distance from MPTRAC's trajectories is 0.6 mm, and 0.00003 Pa.
