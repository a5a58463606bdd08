# paths-02: a redrawn seed falls into a hole

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_a_count_alone_fills_a_mesh_evenly_and_no_seed_is_redrawn_off_it`
- Found by: an independent test (paths)

**How it showed.** 1,262 of 200,000 seeds started in a mesh's hole, and ended at once.

**Cause.** Seeds that fell under the ground were drawn again without asking the mesh.

**Fix.** Every draw asks it, and none reuses the random numbers of an earlier one.

**Cost.** Seeds that met such a hole over uneven ground start elsewhere than before.
