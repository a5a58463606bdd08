# rest-04: going on can flip the sign of a zero, if a keyword is an int on one path and a float on another

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_keyword_types.py`
- Found by: an independent test (rest)

**How it showed.** A step leaves a keyword as the integer 0 on one path and as a float on another. In a job that goes on it is a float, so negating it
gives minus zero, and `atan2` gives -π where one run gives π.

Promises: P73, P87.

**Cause.** python/tidewright/language/program.py, _seed(). Which type a step left is not recorded, so the declared one is used (fourth-04).

**Fix.** The int 0 and the float 0.0 make the same record, so no later job can tell which it was. A further column would change the digests of right results.
So the compiler follows the type to where the sign of a zero becomes a value: `atan2` or `copysign`. If it gets there, going on with a whole number fails, and says to use `float(...)`. A keyword that is set to constants, of which one is whole, is known by its value.

Elsewhere the declared type is still used. Then the only trace can be a 0.0 in place of a -0.0, which compare equal. Refusing that too would stop every `-p.mass * rate` after a `max(0, ...)`.

**Cost.** Some such jobs that happened to be right are refused.

**What is left.** Divisors were followed too, but that refused sound steps, whose divisor is never zero (tenth-03). It would take a check at the division itself, with a mark for a type that is in doubt.

**What failed.** A second fix told the type from the value after `max(0, x)`, and otherwise worked out a twin of all that depends on the type, failing once the two differed. It was undone, being worse than the sign of a zero.
It gave a wrong answer ([seventeenth-04](bug-seventeenth-04-a-particle-that-took-no-step-goes-on-with-an-int.md)). And 8 of 12 ordinary steps that an independent test tried could not go on, though 0.11.0 ran them: `p.w = -p.w` on one path and `p.w = 0` on another, for one.

**Fixed in 0.14.0.** A keyword [has its declared type between steps](../keywords-have-their-declared-type.md).
