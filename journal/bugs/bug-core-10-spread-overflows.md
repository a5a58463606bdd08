# core-10: the spread overflows or vanishes for legal weights

- Class: other promise
- State: fixed
- Test: `tests/system/test_grids.py::test_the_spread_is_scaled_exactly_with_weights_whose_squares_no_double_holds`
- Found by: the independent review of the data path in 0.4.0

**How it showed.** With weights of 1e160 a grid could not be exported, and with 1e-170 its spread was 0.

**Cause.** The export squared the values in doubles.

**Fix.** Each cell's sum of squares has its own power of two. That changes no digit where the squares were in range.

**Cost.** Two bytes for each cell of one bin, while it is exported. The time was not measured.

**Review.** An independent review tried ordinary weights and two members: the mean and the spread of 1,500² cells were equal to those of 0.4.0.
