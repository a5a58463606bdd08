# record-03: a passing read error on leaving nodes ends a drain with chunks uncopied

- Class: lost data
- State: open
- Test: `tests/bugs/record-03-drain-gives-up-copies-that-it-could-not-read.py`, expected to fail
- Found by: an independent test (record)

**How it showed.** A passing read error on the nodes that are drained makes `drain` call them safe to stop, with a done job's chunks on no other node.

Promises: P173 and P226 (`drain` exits 0 only once the others hold enough copies), P145 (files that cannot be read for a while are kept).

Old machines are replaced: new nodes are started, and the old ones drained. Meanwhile their reads fail with EIO, as when a file server
stumbles. No byte is damaged. `drain` exits 0 within seconds, with no warning, and destroying the nodes loses the job.
With --one, a single node has the error, and one other has just died.

**Cause.** each copy that the drain orders reads a chunk, and a failed read takes it out of the inventory (`Shelf::drop`, src/store/shelf.cpp).
`Departures::hindrance` (src/control/coordinator/departures.cpp) and `Catalog::count_relying_on` look only at legs that have a holder.
So a leg with one copy holds the drain up, but one with none does not. `SeedFiles::relies_on_leavers` has the same form.

**Fix.** None yet. The plan is to have a drain reread what it relies on, and wait for every piece that has no copy on the nodes that stay.
