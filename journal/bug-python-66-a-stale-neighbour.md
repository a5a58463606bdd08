# python-66: a physics file gets the session's old copy of an edited neighbour

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_neighbour_is_read_afresh_though_the_session_has_imported_it`
- Found by: an independent tester

**How it showed.** A notebook imported `constants`. After an edit of that file, `tw.trace("decay.py")` still used the old rate, without a word.

**Cause.** A hole in the fix of python-06. A module was set aside only if the physics' folder had another file of that name. And a `.pyc` that the session had written could hide an edit within the same second.

**Fix.** All of the user's own modules are set aside while the file runs, and are read from their sources. A parameter of a class from such a module is made again with `pickle`, so that it is of the class that the physics sees.

**Cost.** What the session has changed in such a module, as with `constants.RATE = 2`, no longer reaches a physics file. It never did through `submit`. A parameter that cannot be pickled keeps its old class.
