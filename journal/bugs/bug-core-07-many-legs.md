# core-07: nothing bounds the number of legs

- Class: other promise
- State: fixed
- Test: `tests/unit/job/job_file_test.cpp::LengthensLegsThatWouldBeTooMany`
- Found by: the independent review of the data path in 0.4.0

**How it showed.** 20 million steps with `leg_steps = 1` took 1,141 MiB on a node.

**Cause.** Every node keeps a few words for each leg.

**Fix.** The plan lengthens legs until there are 500,000 at most, and then chooses the size of shards to suit.

**Cost.** Such a job ignores its `tuning.leg_steps` and `tuning.shard_size`. No bits change.
