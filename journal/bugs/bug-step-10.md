# step-10: a helper with a `__signature__` gets other defaults

- Class: wrong answer
- State: open
- Test: `tests/bugs/step-10-a-helper-gets-other-arguments.py`, expected to fail
- Found by: an independent test (step)

**How it showed.** A helper of a Python physics is compiled with another function's defaults, and the job is done.

A decorator that sets `__signature__` on its wrapper, as many do for the sake of help(), makes the compiler bind the call
by that signature. Python binds it by the code's own. Broken: P73. The control's decorator does not set it.

**Cause.** python/tidewright/language/expressions.py, Expressions._inline(): inspect.signature() honours `__signature__`
even with follow_wrapped=False.

**Fix.** None yet. The plan is to carry each number's type through merges, and bind calls as Python does.
