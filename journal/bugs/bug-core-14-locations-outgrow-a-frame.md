# core-14: a job with a million scattered copies cannot be located

- Class: other promise
- State: fixed
- Test: `tests/unit/control/catalog_test.cpp::LocatesAMillionScatteredCopiesInPagesThatFitAFrame`, `tests/sim/stories/reading_test.cpp::LocationsThatComeInPagesAreTheSameWithACoordinatorAndWithout`
- Found by: a developer, following a lead about the size of messages

**How it showed.** For 4,096 shards whose legs lay in 300 stretches each, the answer to where they are was 18 MB. No frame holds that, so a
client would never get it. It was shown in the catalog alone, not on a cluster.

**Cause.** Questions were bounded in shards, but answers grow with the stretches. Those multiply when a shard's second holder keeps
changing, as with faults, or with chunks of about 256 KiB.

**Fix.** An answer stops at a shard after about 200,000 stretches, and says where. The client asks for the rest, of the coordinator or of
every node.

**Cost.** The answer has a new field. One shard is never split.
