# rest-06: hours are ignored under the heading `h`

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_a_column_that_would_move_a_seed_is_not_ignored`
- Found by: an independent test (rest)

**How it showed.** A seed table's hours under the heading `h` are ignored, so all seeds start at once. Under `hour`, they are refused.
A column of S and N under `c` was ignored too, which sixth-02 has mended.

Promises: P303, and job-file.md: "Other columns are ignored, unless they could change where or when a seed starts".

**Cause.** src/job/unused_columns.cpp needs the heading to agree, since sound tables have other numbers (fourth-03).

**Fix.** A heading that is a bare unit of time, `h`, `d` or `s`, is refused if its numbers look like releases too: all lie within the run, at whole minutes or steps, and either one is 0 and another is not, or they are several of the hours 3, 6 and so on to 24.
`h` is as often a height, so 2, 10 and 30 pass. Numbers under a heading such as `n` have no sign at all: `test_on_trust_plain_numbers_may_be_anything_and_a_row_of_totals_is_a_seed` has the pair.

A row whose x and y are the sums or means of those above is refused too, if it has a label such as `Total`. Sums need no label after eight rows, if they lie far from all of them. Python hands over only the first 100 labels.

**Cost.** Heights of 0 and 6 under `h` are refused, until `release` is set. That test had `h` and `all` as its examples of no sign, and now has `n` and `c`.
