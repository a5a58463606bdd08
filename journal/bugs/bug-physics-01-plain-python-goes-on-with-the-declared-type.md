# physics-01: plain Python goes on with a keyword's declared type

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_keyword_types.py`
- Found by: a developer, as what the fix of [rest-04](bug-rest-04-going-on-flips-the-sign-of-a-zero.md) leaves

**How it showed.** With `plain=True`, a job that went on recorded -0.0 where one run records 0.0, against P73 and P87. A step had left the int 0 in a keyword that was declared a float.

**Cause.** A record does not tell the type. The compiler learns it from the step's code, where it can. Plain Python only calls the step, and calling it twice would repeat what it prints and where it stops in the debugger.

Compiled physics has [left-07](bug-left-07-going-on-flips-the-sign-of-a-recorded-zero.md).

**Fixed in 0.14.0.** A keyword [has its declared type between steps](../keywords-have-their-declared-type.md).
