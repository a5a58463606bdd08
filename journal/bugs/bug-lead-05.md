# lead-05: the node with the only sound copy is called safe to stop

- Class: lost data
- State: open
- Test: `tests/bugs/lead-05-drain-gives-up-the-only-sound-copy.py`, expected to fail
- Found by: an independent test (lead)

**How it showed.** Row known-08. `drain` calls a node safe to stop while it holds the only sound copy of a done job's chunks.

Three nodes each have a copy. A stretch of the file rots unseen on two of them, and the third is drained and destroyed, as the manual
says. Since the wind is gone, the results are lost for good. In the control `verify` runs first, and the same drain loses nothing.

Promises: P173 (nodes that are safe to stop take no copy that a done job needs), P226, P33.

**Cause.** Departures::hindrance (src/control/coordinator/departures.cpp) goes by Catalog::count_relying_on, that is, by what holders once
reported. Nobody rereads the copies that the drain relies on.

**Fix.** None yet. The plan is to have a drain reread what it relies on, and wait for every piece that has no copy on the nodes that stay.
