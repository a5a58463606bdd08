# python-62: seeds are paired in the wrong order if their labels hold `pd.NA`

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_labels_that_hold_a_missing_one_must_be_in_one_order_too`
- Found by: a developer, following a lead of an independent tester

**How it showed.** Two Series had the labels NA, 1 and 2, in different orders. With an index of `Int64` they were paired by their places, so that seeds got each other's values. Other types raised a `TypeError`.

**Cause.** A missing label does not equal itself, and pandas' `isin` finds it for some types only.

**Fix.** All missing labels count as the same, in every level of an index. Such seeds are refused, like any others in different orders.

**Cost.** None.

**Review.** An independent tester found that labels which are lists then raised a `TypeError`. Lists, sets and dictionaries are now compared by what they hold (`test_labels_may_be_lists_and_their_like`).
