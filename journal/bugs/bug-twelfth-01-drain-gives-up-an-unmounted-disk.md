# twelfth-01: a node without its mount is called safe to stop, though that disk has a done job's only copies

- Class: lost data
- State: fixed
- Test: `tests/unit/control/vanished_files_test.cpp`, `VanishedFiles.OfADoneJobHoldUpADrainThoughTheNodeRunsOnAnOldCopyOfItsFolder`
- Found by: an independent test (twelfth)

**How it showed.** A done job's wind was gone, one holder was lost, and the other restarted without its mount. `status` counted 24 missing chunks, and `drain` of that node exited 0 within 2 s, against P173 and P226. Either of two things brings that about:

- The folder from which the disk was once copied still lies beneath the mount.
- `forget --absent` was run while the node was down.

With neither, `drain` waits, and the job is whole once the disk is back. Before 673844ca it waited in all three cases.

**Cause.** `Departures::why_it_may_hide` (src/control/coordinator/departures.cpp) now needs a sign that the node has had the files. An old copy of a folder has the same identity, and a list of files from before the job (src/store/manifest.cpp). And `Coordinator::follow_roster` drops a forgotten node's last disk, so the empty folder counts as its first.

**Fix.** The fix of custody-03 is undone: every drain waits while a done job lacks chunks, with or without a sign. So it now does while a paused job lacks seeds.

**Cost.** custody-03 was open again, and a cancelled or failed job's files still needed a sign (left-18). Their entries tell what followed.
