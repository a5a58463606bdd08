# user-08: footprints of seeded receptors are too small

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_footprint_classes.py`, `test_receptors_may_be_seeds`
- Found by: an independent test (user)

**How it showed.** Four receptors given as seeds with a `source` each got a quarter of their footprint.

**Cause.** Without releases, every class was divided by the whole job's count.

**Fix.** `Receptors` learns from the records what each class released; see paths-01.

**Cost.** A footprint with classes reads the job's records once. Stored sums were right, so exporting again mends a file.
