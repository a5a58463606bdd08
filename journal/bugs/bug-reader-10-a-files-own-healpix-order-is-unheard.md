# reader-10: a file's own HEALPix order is unheard

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_signs_in_conflict.py`, `test_a_files_healpix_order_against_its_mappings`
- Found by: an independent test (reader)

**How it showed.** It contradicted the mapping's, unnoticed.

**Cause.** Only the variables' attributes could veto.

**Fix.** The file's can too.

**Cost.** Such a file is refused.
