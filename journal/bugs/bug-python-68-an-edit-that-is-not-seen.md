# python-68: an edit of a module is not seen if the session loaded it unwatched

- Class: wrong answer
- State: fixed: a fresh interpreter must give the same program, if a module in use may have been edited. See [the decision](../steps-modules-and-seeds.md); the rest is as of 0.8.0
- Test: `tests/system/test_physics_files.py::test_a_session_never_traces_an_old_copy_of_a_module`
- Found by: the developers, in mending python-66

**How it showed.** A session imported `constants`, the file was edited, and only then was `tidewright` imported. `tw.trace("physics.py")` used the old values, as Python itself would. So it does after a `reload` that leaves what other modules took with `from`, or that takes a `.pyc` which hides an edit of the same size within one second.

**Cause.** Python keeps no record of the text that it loaded.

**Fix.** One was tried, and undone: see [python-66](bug-python-66-a-stale-neighbour.md). To run the modules again lost what the session had set in them, which gave wrong answers with no file edited.

**Cost.** After editing a module, restart the session.
