# pages-06: a reader of over 4,000 legs fetches slices several times

- Class: other promise
- State: open
- Test: `tests/bugs/pages-06-a-reader-of-many-legs-fetches-slices-again.py`
- Found by: a check of the documents against the program

**How it showed.** `read` received 1.0 times the stored bytes of a job of 2,000 legs, 3.7 times those of 8,000, and 4.5 times those of 10,000. Each had one shard of 400 particles, and `leg_steps = 1`.

Promise: P166 (a reader asks for nothing twice while bytes arrive).

**Cause.** This is the cost of the fix of [core-43](bug-core-43-a-readers-memory.md). A reader may hold 32 MiB, and a slice of every leg is more.

**Fix.** None was tried. The reader would need a temporary file, or nodes would have to send parts of slices, which the reader could not check. It costs time only.
