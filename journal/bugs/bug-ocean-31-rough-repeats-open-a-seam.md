# ocean-31: rough repeats leave a seam and a fold open

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_seams.py::test_repeats_at_a_seam_may_be_rough`
- Found by: an independent tester of the fixes to meshes

**How it showed.** On a tripolar grid with two repeated columns, and points that were off by 5% of a cell, 30 of 100 particles ended early at the fold. A ring with a rough repeated row kept a slit.

**Cause.** ocean-20 let a fold be rough, but a repeat still had to match within 2% of a cell. Without a seam, no fold is looked for.

**Fix.** A repeat may miss by a quarter of a cell too. A last column that stops short of the first in every row is still a thin cell of its own.

**Cost.** Other bits beside such a seam.

**Review.** An independent tester found that the fix dropped two real columns as repeats, where the last cells were under an eighth as wide as the first. 0.5.0 was right. A column that stops short of the first in every row is now no rough repeat, however many follow it. Test: `test_fine_cells_before_a_coarse_first_one_are_no_repeats`.
