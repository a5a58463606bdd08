# moves-02: every copy of a job's seeds may stay on one host, or in one zone

- Class: lost data
- State: fixed
- Test: `Seeds.ThatLieOnOneHostAreCopiedToAnother` in `tests/unit/control/seeds_test.cpp`
- Found by: an independent review of moves, before their release

**How it showed.** Four folders were moved to two machines of four nodes each. All four copies of 29 MiB of seeds stayed with the first machine, whose loss would have paused the job.

**Cause.** Copies of seeds were placed apart, but afterwards only their nodes were counted. A move or a new zone changes where those nodes are.

**Fix.** A piece is also copied while it lacks disks, hosts or zones for three copies, as a chunk's are counted.

**Cost.** Further copies, until the job is deleted.
