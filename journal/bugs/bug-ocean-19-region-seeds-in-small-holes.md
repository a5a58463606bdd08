# ocean-19: a region puts seeds in a mesh's small holes

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_a_region_puts_no_seed_in_a_small_hole`
- Found by: the work on 0.5.0; it was not recorded whether by a developer or a review

**How it showed.** On a mesh with scattered missing points, a `region` was accepted, and some of its particles began in no cell. They took one step in
the wind of some cell nearby, and most ended as `left_domain`.

**Cause.** A region is checked at 101 by 101 places, and a hole may lie between them.

**Fix.** A seed that is drawn in no cell is drawn again, as one under the ground is. All others keep their places.

**Cost.** Each seed of a region on a mesh is looked up once more. It was not measured.
