# step-07: large integers lose digits where paths meet

- Class: wrong answer
- State: open
- Test: `tests/bugs/step-07-large-integers-lose-digits-where-paths-meet.py`, expected to fail
- Found by: an independent test (step)

**How it showed.** In Python physics, `%` on an integer that has lost digits gives a wrong remainder, and the job is done.

docs/python-physics.md says that an integer fails the job if it "has lost digits that an operator such as % needs". That
holds only in straight code. The mark is lost where paths meet, as after this `if`, and is never set on an integer that
became a float there. Broken: P73, P299. The control has numbers below 2^53.

**Cause.** python/tidewright/language/builder.py, Builder._merge() and _carry(), and arithmetic.py, select() and element():
the new Value has is_int = False, so _demand_digits() is never emitted.

**Fix.** None yet. The plan is to carry each number's type through merges, and bind calls as Python does.
