# python-70: `3 ** -n` is rounded where Python has an integer

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_language.py::test_a_negated_power_that_is_an_integer_is_not_rounded_silently`, `tests/system/test_python_language.py::test_a_negated_power_is_as_in_python`
- Found by: an independent review of the promises

**How it showed.** If `n` differed between particles and was -35, `3 ** -n % 10` was not Python's 7. The fix of python-31 had only added that to the documented differences, which weakened promise P73.

**Cause.** The power is a float for a positive `n` and an integer otherwise, and the compiler must choose one type.

**Fix.** It stays a float, but carries for which particles Python has an integer. So do its sums, products and powers with integers. If such a number is 2^53 or more, `%` and `//` fail the job with their line. So do `int`, a sum or difference of two that large, and a comparison of two that large and nearly equal, unless no digit can have been lost.

**Cost.** They may fail though the number happens to be exact, as a power of 2 is. It counts as exact only if it is an integer that fits a float, times 1. Where paths meet, and in `min` or `max`, it becomes a plain float, like any number that is an integer on one path and a float on another. No bits change.

**Review.** An independent tester found that sound jobs failed at `n = 0`, as with `10**18 * 2 ** -n > 10**17` or `10**18 - 10**18 * 2 ** -n`. 0.7.0 gave Python's bits for them. To pass over an exponent of 0 would have let `(3 ** -0 + 2**60) % 10` be rounded again. Instead, numbers that are far apart may be compared, and a product with 1 stays exact. Both tests have such cases.
