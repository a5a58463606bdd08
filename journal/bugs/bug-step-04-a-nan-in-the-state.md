# step-04: a NaN in the State fails a sound job

- Class: other promise
- State: fixed
- Test: `tests/system/test_compiled_rightly.py`, `test_the_sign_of_a_nan_in_the_state_is_no_difference`
- Found by: an independent test (step)

**How it showed.** A physics that added two NaNs failed as "not deterministic".

**Cause.** Which NaN a sum keeps depends on the order of its operands, which the compiler chooses. `Runner::same_outcome` compared States byte by byte.

**Fix.** A differing byte is passed over if it lies in an aligned double or float that is NaN in both States, and in one of them is the NaN that arithmetic makes. Taking all NaNs as equal was rejected: a State's types are not known, and the integers -1 and -2 look like NaNs. The test chooses the sign itself, so the compiler's flags cannot hide it.

**Cost.** None. A NaN in a `long double`, or unaligned in a packed State, is still compared by its bytes.
