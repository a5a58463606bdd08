# python-42: a function that wraps `tw.rk4` takes the same branch for every particle

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_language.py::test_a_wrapper_of_a_built_in_step_is_compiled_like_any_function`
- Found by: a developer, comparing the compiler with Python

**How it showed.** Under `@functools.wraps(tw.rk4)`, `if not p.marked: tw.rk4(p, field, dt)` moved no particle. `debug` moved them all.

**Cause.** The package's own functions are run by the compiler, and not compiled. They were known by `__module__`, which `functools.wraps`
copies. Run so, every test of a particle's value is true.

**Fix.** A function is known by the module of its code.

**Cost.** None.
