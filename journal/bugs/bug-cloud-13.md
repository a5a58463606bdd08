# cloud-13: a file's second restoration fails the job

- Class: other promise
- State: open
- Test: `tests/bugs/cloud-13-second-restoration-fails-the-job.py`, expected to fail
- Found by: an independent test (cloud)

**How it showed.** A file behind a web server is put back twice, over 30 seconds apart. Each time it has only its first 4 KiB for seven seconds, and is then whole, with its old time.
The first time its job pauses and goes on. The second time, a job fails at once with "has changed", though nothing has.

Promises: P98 (a file that is being restored pauses the job), P13; reading.md, "It fails if the file stays short for 30 seconds".

**Cause.** src/platform/real/objects/restorations.cpp, time_left_alone() keeps a sighting for the node's life, even after the file was read whole.
WebStore::read() gives short files the stamp 0, so a later sighting of the same size seems to have lasted since the first.

**Fix.** None yet. The plan is to tell "changed" from "away" by one clock for each object, and bound every wait.
