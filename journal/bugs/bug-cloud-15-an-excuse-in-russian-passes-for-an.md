# cloud-15: an excuse in Russian passes for an empty folder

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_is_not_absent.py::test_an_excuse_in_any_script_is_no_empty_folder`
- Found by: an independent test (cloud)

**How it showed.** One such page lost a member of an ensemble.

**Cause.** Only ASCII letters counted as words.

**Fix.** On a page with no links any text counts, and elsewhere the letters of any script. A page that does not call itself an index, and matches nothing, must come twice.

**Cost.** One more request for each such folder. A wholly blank page that comes twice still passes for an empty folder, as some servers give just that.
