# leads-13: small chunks are reread at far under 9 GB a day

- Class: other promise
- State: open
- Test: `tests/bugs/leads-13-small-chunks-are-reread-slowly.py`
- Found by: a trial of [the leads of 0.11.0](../leads-of-0.11.0.md)

**How it showed.** A node with chunks of 2 KB reread 0.5 GB a day (P234), so damage at rest is found later than stated. `verify` is not affected.

**Cause.** The scrubber counts a read as 32 KiB at least, and so rereads at most 276,000 chunks a day.

**Why it is open.** No fix was tried. That floor keeps a thousand nodes on one disk from using up its seeks. Neighbouring chunks would have to be read together.
