# science-24: `--set physics.parameters.decays=False` switches it on

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_nothing_ignored.py::test_a_text_does_not_pass_for_true`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** A Python physics got the text "False", and took the branch.

**Cause.** `--set` makes text of what is not TOML, and nothing checked a parameter's type.

**Fix.** A text is refused for an argument whose default is a truth or a number, and "true" or "false" for any whose default is not a text.

**Cost.** None.

**Mended after review.** `--set` of `(1,2,3)` or `None` still passed as text, with a length and a truth; both are refused. And `depth == "auto"`, with a number as the default, had come to be refused; a text that the function itself mentions is taken (`test_a_text_that_the_function_expects_is_taken`).

**Review.** An independent review tried texts for lists and for None, and a text that the function compares with.
