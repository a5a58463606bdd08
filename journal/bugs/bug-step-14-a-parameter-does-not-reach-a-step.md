# step-14: a parameter does not reach a step

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_types.py`, `test_a_parameter_reaches_every_step_that_names_it`
- Found by: an independent test (step)

**How it showed.** `def second(p, *unused, scale=1.0)` ran with 1, while another step got the job's `scale = 5`.

**Cause.** The first three entries of the signature were skipped, whatever their kinds. A wrapper's own parameters were hidden by those of what it wrapped.

**Fix.** Only the parameters that positional arguments fill are skipped. A wrapper has its own, and if it gathers arguments, also those of what it wraps.

**Cost.** None.
