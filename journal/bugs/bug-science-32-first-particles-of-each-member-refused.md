# science-32: the first particles of each member cannot go on

- Class: other promise
- State: fixed
- Test: `tests/system/test_going_on.py::test_the_first_particles_of_each_member_keep_their_ids`
- Found by: a developer, following a lead of the review of science-18

**How it showed.** Particles 0 and 1 of each of three members were refused as a part that would be renumbered, though each keeps its id.

**Cause.** The check compared trajectory numbers, which depend on the size of a member, and not ids.

**Fix.** Rows are also accepted if each has the id of its place in its member. The export's attributes give the size of a member.

**Cost.** None.
