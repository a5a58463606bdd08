# watch-03: a damaged disk list was never mended (also noted-13)

- Class: crash or hang
- State: fixed
- Test: `tests/unit/control/histories_test.cpp`, `Histories.ListsAndNotesThatRotUnderRunningNodesAreWrittenAgain`, `TheClusterWarnsWhileItsListsCannotBeMended` and `ADamagedListIsNotTakenForTheEarlierOneOfAnotherDisk`
- Found by: two independent tests, and three seeds

**How it showed.** A bit was flipped in each running node's list. The cluster stayed healthy. After etcd was lost it served no job until `forget --absent`.

**Cause.** A node read its list only as it started.

**Fix.** It rereads its list and its notes from the device, and writes them again. The cluster is unhealthy while damage leaves fewer than two living disks with sound ones. See [damage is not absence](../damage-is-not-absence.md).

**Cost.** Each of the two files is reread at 4 KiB for every 5 s, on average.
