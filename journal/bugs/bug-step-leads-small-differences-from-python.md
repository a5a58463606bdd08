# step-leads: four smaller differences from plain Python

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_types.py`, `test_a_number_is_of_the_type_that_python_gives_it`
- Found by: an independent test (step, among its leads)

**How it showed.** Integers beyond 2^53 were rounded before `/`, and before a comparison with a float. `self.__name` read another attribute than Python's. `np.clip`, `np.fmin` and `np.fmax` chose the other of 0.0 and -0.0.

**Cause.** Integers were made floats first, names were not mangled, and ties went to the second argument.

**Fix.** A comparison breaks a tie by what the rounding lost, and a quotient is corrected by its remainder. Names are mangled. Ties go as in numpy 2.4.

**Cost.** About ten more instructions to compare a particle's integer with a float that is no small constant. Dividing two integers runs a few more, but takes the room of about 40, so a physics that unrolls over a thousand such divisions is now too long, and must loop over a range.
