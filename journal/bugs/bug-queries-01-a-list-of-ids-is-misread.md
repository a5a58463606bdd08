# queries-01: a list of ids selects other trajectories

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_selections.py::test_a_list_of_ids_is_read_as_people_save_it`, `tests/system/test_selections.py::test_neither_a_tables_headings_nor_masked_numbers_are_ids`
- Found by: an independent review

**Closed** by reading `--ids-from` with `job::Table`, as seed files are read. Python refuses a DataFrame, and leaves out masked numbers.

**How it showed.** The row `"Cabauw, 200",17` selected trajectory 200, and `"1,234"` selected 1. A row that began with `#1` or `#N/A` was dropped, and lines that end in CR alone selected nothing. In Python, a DataFrame selected its headings, and a masked number was selected all the same.

**Cause.** It had a parser of its own, which split at every comma.
