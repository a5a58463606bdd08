# cloud-18: a changed file pauses its job for ever

- Class: hang or crash
- State: open
- Test: `tests/bugs/cloud-18-changed-file-pauses-for-ever.py`, expected to fail
- Found by: an independent test (cloud)

**How it showed.** After `submit`, a file is replaced for good by one of another size and ETag. The job should fail, and say so. It stays `paused` for ever instead,
so that `wait` and `run` never end, if the server keeps its files under other names and redirects to them, or if it ignores ranges and the file is now empty.

Promises: P97 (a changed object fails the job), P153; reading.md, "A file has changed: fails" and "It fails if the file stays short for 30 seconds".

**Cause.** src/platform/real/objects/web_store.cpp, WebStore::read() takes any other size behind such a redirect for an excuse, with no limit in time.
And it vets an answer only when a byte of its body comes.

**Fix.** None yet. The plan is to tell "changed" from "away" by one clock for each object, and bound every wait.
