# client-12: two histories of 600 are refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_python_types.py`, `test_a_condition_may_have_several_long_histories`
- Found by: an independent test (client)

**How it showed.** A condition with two histories of 600 records had "too many keywords", though one may have 900.

**Cause.** Each past value takes one of a program's 1,000 keywords, and only single histories were checked.

**Fix.** A program may have 4,000, which a query can carry. Beyond 3,600 records in all, or 512 KiB of program, the refusal says to shorten them.

**Cost.** None.
