# core-42: the last disks with room are not found in a large cluster

- Class: hang or crash
- State: fixed
- Test: `tests/unit/store/keep_test.cpp`, `Keep.TheOnlyOtherDiskWithRoomIsFoundAmongMany`
- Found by: the simulator, in seed 1000071120391

**How it showed.** Of 125 nodes, all but two had full disks. The job stayed paused, though those two could have finished it.

**Cause.** A home tried 40 nodes at most. And a disk that is over its quota seems to have room, so it offered itself again after a second, before the home had got much further.

**Fix.** While a home is blocked it tries ten more nodes each second, up to 256. Once over eight have refused it a chunk, each is left alone for a second for every such node, up to 64.

**Cost.** A blocked home may have 256 connections for this, where it had 40. After many disks were full at once, a job may go on a minute after room is made. Beyond 256 full disks in a row, the search still ends.
