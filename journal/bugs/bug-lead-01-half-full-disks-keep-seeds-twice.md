# lead-01: on half-full disks seeds get only two copies

- Class: lost data
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Safety.SeedsOutliveAnyTwoOfFiveMembersOnDisksThatAreNearlyFull` and `Safety.SeedsThatOnlyTwoOfFiveMembersCanTakeAreNotAcknowledged`
- Found by: an independent test (lead)

**How it showed.** Five nodes ran etcd, and two lost their disks. etcd kept the job, which paused for good.

**Cause.** Every copy beyond the second was a spare, even on a member of etcd.

**Fix.** A piece needs one more copy than the disks that etcd may lose, so three with five members. `submit` demands that. A member declines a further copy only if it lacks room for twice the file.

**Cost.** With five members, a job with a seed file is refused while only two disks take it. Members' disks may be filled further by seeds.
