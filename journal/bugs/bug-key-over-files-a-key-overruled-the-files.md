# key-over-files: `positive` and `periods` overruled the files

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_dispersion_inputs.py`, `test_a_key_that_contradicts_the_files_is_refused`
- Found by: a review

**How it showed.** `periods = { tp = "1h" }`, left in from a job on ERA5, took running totals for hourly sums. `positive` turned a declared heat flux round. Both gave only a warning, and `"none"` gave none.

**Cause.** `read_flux_keys` let the key win, since values are often changed under their old headers.

**Fix.** Such a key is refused. `"none"` still passes beside new `units`, as flex_extract's files need. The cost is that one who changes the values must correct the header too.
