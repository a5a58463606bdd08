# step-14: a parameter after `*args` keeps its default

- Class: wrong answer
- State: open
- Test: `tests/bugs/step-14-a-parameter-does-not-reach-a-step.py`, expected to fail
- Found by: an independent test (step)

**How it showed.** A Python step that names a job's parameter after `*args` silently runs with its default, if another step takes it too.

Here `scale = 5` reaches one of two steps, and the other uses 1. The job is done. Broken: P73, P70 (later arguments are
the job's parameters). The control spells out (p, field, dt).

**Cause.** python/tidewright/language/physics.py, parameters_for(): it skips the first three entries of the signature,
whatever their kinds, and check_parameters() is content if any one function takes the name.

**Fix.** None yet. The plan is to carry each number's type through merges, and bind calls as Python does.
