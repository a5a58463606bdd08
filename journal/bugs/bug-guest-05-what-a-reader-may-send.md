# guest-05: a reader can grow a node by gigabytes, and forge its log

- Class: security
- State: fixed
- Test: `tests/unit/platform/network_test.cpp::RealNetwork.AReadersLongFrameIsCutShort`, `tests/unit/platform/network_test.cpp::RealNetwork.AReadersHelloCannotForgeALog`, `tests/unit/platform/network_test.cpp::RealNetwork.ReadersGetAQuarterOfTheDescriptorsAndLittleMemory`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** 48 frames with long names left a node 721 MiB larger. A long version went into the log whole. A reader could also take
all of a node's descriptors (as in guest-15).

**Cause.** A reader was allowed the frames, connections and queues of a node.

**Fix.** Only the first 4 KiB of a reader's frame are kept, which is enough to refuse a `submit` by its kind. What a peer says of itself is
logged short and printable. Readers get 512 connections at most, and a quarter of the descriptors, and 32 MiB for all their waiting answers.

**Cost.** Beyond those bounds, readers must dial or ask again.

**Review.** An independent review tried 60 honest readers at once on two nodes, half of them stalled for 20 s. All read every record.
