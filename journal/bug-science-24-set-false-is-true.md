# science-24: `--set physics.parameters.decays=False` switches it on

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_nothing_ignored.py::test_a_text_does_not_pass_for_true`

**How it showed.** A Python physics got the text "False", and took the branch.

**Cause.** `--set` makes text of what is not TOML, and nothing checked a parameter's type.

**Fix.** A text is refused for an argument whose default is a truth or a number, and "true" or "false" for any whose default is not a text.

**Cost.** None.
