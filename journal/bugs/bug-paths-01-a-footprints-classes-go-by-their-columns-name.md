# paths-01: a footprint's classes go by their column's name

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_footprint_classes.py`, `test_the_name_of_a_class_does_not_matter`
- Found by: an independent test (paths)

**How it showed.** The releases' index recorded as `receptor` gave 0.1 to 0.4 of each footprint. A physics' own class recorded as `source` gave 5 and 10 times too much.

**Cause.** `released()` took class n for release n if, and only if, the column was called `source`.

**Fix.** Classes are receptors if every particle keeps its class in all its records and no release is split among them, or if they are the releases' numbers after the first step. Each is divided by its own particles' weight. Other classes are divided by the whole, and add up. Dividing a split release by parts too was rejected, since it changed results that were right.

**Cost.** As for user-08. If members share their particles differently among receptors, they must be exported one by one. A class that changes only between records, and changes back for every particle, passes for kept.
