# clients-23: an index `Mass`, for the keyword `mass`, is dropped

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_an_index_that_is_a_keyword_but_for_its_capitals_is_not_dropped`
- Found by: an independent tester of the fixes to the clients

**How it showed.** Every particle had the default `mass`. A column of that name was refused.

**Cause.** clients-15 set aside an index of an unknown name before near misses were looked for.

**Fix.** It is refused if it differs only in capitals from a keyword that nothing else gives.

**Cost.** Such an index must be renamed or dropped.
