# python-64: a file's kernel is run in place of the physics or the list that the file ends with

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_physics_files.py::test_a_file_whose_kernel_may_not_be_what_is_meant_is_refused`, `tests/system/test_physics_files.py::test_what_a_physics_is_made_from_is_no_second_one`
- Found by: an independent tester

**How it showed.** A file defined a kernel under `@tw.physics`, and ended with `control = tw.physics(tw.rk4)` or with `physics = [tw.rk4, ageing]`. The job ran the kernel alone, without a word.

**Cause.** To pass over imported physics, only those with a step from the file itself were counted. Lists were not looked at.

**Fix.** The file is refused if it assigns any other physics, or any list, tuple or dict of steps, that the chosen one neither uses nor is made from. The file's text tells that. A `tw.physics(...)` whose result is dropped is refused too. A bare list is not run, since it may as well hold alternatives.

**Cost.** A file that keeps a spare physics or list of steps is refused. So is one that hands such a thing to its kernel only in a way that the text does not show, such as through `globals()`.

**Review.** An independent tester found three endings that still ran the kernel alone: an undecorated step that calls it, a list with no name, and a dropped `physics(...)` that was imported by name. They are refused, and so is a `functools.partial` of the kernel. A spare step that does not use the file's physics is still passed over. The tester also found sound files that were refused, and that 0.6.0 ran: a table of formulas whose third argument is `dt`, and a list that a function adds to the steps. Now a function that gives a value and changes no particle is no step. A call may fill any list of steps that it reaches, and a list that the file reads is no rival if it holds only some of the physics' steps.

A later test found two more sound files that failed. One had a helper whose own argument or local function had the physics' name. Such names are now passed over. The other had a callable object whose `__getattr__` raised `KeyError`. It now counts as no step.
