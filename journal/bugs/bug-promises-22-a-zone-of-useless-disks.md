# promises-22: three copies wait for a zone in which no disk works

- Class: other promise
- State: fixed
- Test: `faults/test_useless_disks.py`, `test_three_copies_are_made_in_two_zones_if_the_third_is_full`
- Found by: an independent review, with the promise check on 8 nodes in 3 zones, seed 111102

**How it was closed.** The coordinator marks useless disks in the view, and a zone or host that has no other is not waited for as the third. See [useless disks](../useless-disks.md).

**How it showed.** All disks of one zone were frozen while its nodes lived. Jobs with `copies = 3` stayed `running` at 100%, though three sound disks were left in two zones. They were done a second after the thaw. Nothing was lost or wrong.

**Cause.** `store::Ring` counts a zone as alive if any of its nodes is, whatever the state of their disks. That count decides what is durable, so a change needs its own review.
