# python-80: a last step that looks like a helper is passed over

- Class: wrong answer
- State: fixed: `file.py:name` is required if any other function of three arguments reaches the kernel. See [the decision](../steps-modules-and-seeds.md); the rest is as of 0.8.0
- Test: `tests/system/test_physics_files.py::test_a_file_whose_kernel_may_not_be_what_is_meant_is_refused`
- Found by: the author of the fix of python-69, by reading it

**How it showed.** A file had a decorated kernel, and then an undecorated `def whole(q, f, h)` that ran `tw.rk4` and the kernel in a loop, with a step of its own in place of `h`. The job ran the kernel alone.

**Cause.** A file's physics is the decorated one. Another function counts as a second physics only if it is like a step: by the names `p` and `dt`, by handing its arguments straight to the kernel, or by reading all three of its arguments.

**Fix.** None. python-64 and python-69 each widened the rule, and refused more sound files. What is left looks like a helper that plots or tests the kernel, which 0.4.0 allowed.

**Cost.** Decorate the function that is meant, with `@tw.physics`.
