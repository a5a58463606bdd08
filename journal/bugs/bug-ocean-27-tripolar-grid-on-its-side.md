# ocean-27: a tripolar grid on its side is traced with x and y exchanged

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_seams.py::test_a_tripolar_grid_on_its_side_must_say_which_is_x`
- Found by: a developer, trying to break the fix of ocean-09

**How it showed.** A tripolar A-grid with repeated columns and winds along the grid was transposed and flipped. It was traced with exit 0, with u along y and a slit for a fold.

**Cause.** A seam along y that repeated its first row was never in doubt, and the flip hid the mirroring.

**Fix.** If the grid has a fold at one side, and nothing says which dimension is x, it is refused. With an `axis` on its coordinates it is traced rightly.

**Cost.** None.
