# python-69: a last step that takes the file's kernel as a default argument is passed over

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_physics_files.py::test_a_file_whose_kernel_may_not_be_what_is_meant_is_refused`
- Found by: an independent tester

**How it showed.** A file ended with `def whole(q, f, h, then=ageing)`, which called `tw.rk4` and `then`. The job ran `ageing` alone. It was refused only if the arguments were named `p` and `dt`.

**Cause.** A hole in the fix of python-64, which took no argument for the kernel.

**Fix.** An argument whose default names the kernel counts as the kernel. So does the variable of a loop over such an argument. And a function that could be a step is refused if it reaches the kernel in any way. It could be one if it can be called with three arguments, needs the first, reads all three, and starts no job with `trace`, `debug`, `submit` or `reference`.

**Cost.** A helper that hands its own first two arguments to such a default is refused, as it is if it calls the kernel by name. So is any other that could be a step and mentions the kernel, such as one that hands it to another module to be traced, or takes a title from it. 0.4.0 ran such files. Move the helper to another file.

**Review.** An independent tester found more last steps that were passed over, as in 0.7.0. They reached the kernel by `for s in (tw.rk4, ageing)`, by a tuple with a name, by `then = then or ageing`, or by a call with keywords. So the general rule above was added, which does not ask how the kernel is called. The test has these cases. A second tester found that a helper is refused too if it starts its job through an alias, a `partial` or `dask.delayed`. That stays, as a cost: to pass whatever mentions `trace` could let a step through.
