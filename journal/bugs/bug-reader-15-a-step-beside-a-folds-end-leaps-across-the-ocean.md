# reader-15: a step beside a fold's end leaps across the ocean

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_fold_ends.py`, `test_no_step_beside_the_end_of_a_fold_leaps_away`
- Found by: an independent test (reader)

**How it showed.** On a tripolar C-grid with water there, 28 of 20,000 particles leapt up to 1,331 km in an hour.

**Cause.** A step is taken in index space. Where cells shrink to nothing, its slope is very many cells, and was carried on into large ones.

**Fix.** On a mesh with a fold, a step that ends two or more cells away, in one of over four times the area, is taken as two halves. A floor on the area would not do: the cells are small everywhere there, not only at one corner.

**Cost.** The kernel asks this of each particle that has left its cell; that was not timed. Only such steps change.
