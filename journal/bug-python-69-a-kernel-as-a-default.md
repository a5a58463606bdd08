# python-69: a last step that takes the file's kernel as a default argument is passed over

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_language.py::test_a_file_whose_kernel_may_not_be_what_is_meant_is_refused`
- Found by: an independent tester

**How it showed.** A file ended with `def whole(q, f, h, then=ageing)`, which called `tw.rk4` and `then`. The job ran `ageing` alone. It was refused only if the arguments were named `p` and `dt`.

**Cause.** A hole in the fix of python-64, which took no argument for the kernel.

**Fix.** An argument whose default names the kernel counts as the kernel. So does the variable of a loop over such an argument.

**Cost.** A helper that hands its own first two arguments to such a default is refused, as it is if it calls the kernel by name.
