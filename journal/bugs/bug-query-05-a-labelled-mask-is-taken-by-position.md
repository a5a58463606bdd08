# query-05: a labelled mask is taken by position

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_typed_selections.py`, `test_masks_and_repeats_select_alike_in_every_method`
- Found by: an independent test (query)

**How it showed.** A mask that had been sorted selected other trajectories. A mask of 0 and 1 selected trajectories 0 and 1.

**Cause.** Its coordinate or index was dropped.

**Fix.** A mask selects by its labels. One along another dimension, with unnamed labels out of order, or of 0 and 1, is refused.

**Cost.** Those masks need `.values` or `.astype(bool)`.
