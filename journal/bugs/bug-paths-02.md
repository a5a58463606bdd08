# paths-02: a seed that is drawn again falls into a mesh's hole

- Class: wrong answer
- State: open
- Test: `tests/bugs/paths-02-a-redrawn-seed-falls-into-a-hole.py`, expected to fail
- Found by: an independent test (paths)

**How it showed.** A mesh of rings goes round a small hole, which the check of a region does not find. Seeds are kept out of that hole when they are
first drawn. But those that fall under the ground are drawn again without that care. Some then start off the grid, and end at once as
`left_domain`, in still air, so that their share of the release's mass vanishes. Over a flat ground none does.

Promises: P85, P103 (a `region` is filled only between the ground and the top level, of which the hole has neither).

**Cause.** src/physics/seeds/placing.cpp, Placer::fit(), calls draw() where Placer::place() calls draw_on_grid().

**Fix.** None yet. The plan is to draw again on the grid.
