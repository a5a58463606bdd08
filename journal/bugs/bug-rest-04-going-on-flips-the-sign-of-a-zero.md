# rest-04: going on can flip the sign of a zero, if a keyword is an int on one path and a float on another

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_types.py`, `test_going_on_fails_if_nothing_tells_the_sign_of_a_zero` and `test_going_on_keeps_the_sign_of_a_division_by_zero`
- Found by: an independent test (rest)

**How it showed.** A step leaves a keyword as the integer 0 on one path and as a float on another. In a job that goes on it is a float, so negating it
gives minus zero, and `atan2` gives -π where one run gives π.

Promises: P73, P87.

**Cause.** python/tidewright/language/program.py, _seed(). Which type a step left is not recorded, so the declared one is used (fourth-04).

**Fix.** The int 0 and the float 0.0 make the same record, and a further column would change the digests of right results. But the value often tells: after `max(0, x)` a zero is the int, and so is the only whole one among some constants.
Where it does not, the program works out a twin of everything that depends on the type, as if it were the other (python/tidewright/language/twins.py). The job fails, and says to use `float(...)`, only when a twin differs in a keyword, a position, a record, a branch or a call. The twins agree again once a step has set the keyword.

**What failed.** The first fix followed the type at compile time, and refused any whole number that could reach `atan2` or `copysign`. Adding divisors refused sound steps (tenth-03), and adding records would have stopped every `-p.mass * rate`.

**Cost.** A physics that negates or multiplies such a keyword does that arithmetic twice, and has 8 more bytes of State. A job whose guess happened to be right is refused too.

**What is left.** See [physics-01](bug-physics-01-plain-python-goes-on-with-the-declared-type.md).
