# python-06: a physics file gets another folder's module

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_physics_file_gets_its_own_neighbours`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** `tw.trace("low/physics.py")` and then `tw.trace("high/physics.py")` both used low's `settings.py`.

**Cause.** What a physics file imported stayed in `sys.modules`, where a module of the calling script could hide a neighbour too.

**Fix.** While the file runs, modules that its folder shadows are set aside. Afterwards the user's own modules that it imported are
forgotten, and `sys.path` is put back. No `.pyc` is written, since one hides an edit within the same second.

**Cost.** Neighbours are imported again for each trace.

**A hole in that fix.** A neighbour with the name of a standard module, such as `wave.py`, still stayed for the next physics. Those are now told by where they lie.

**Review.** An independent review tried edited helper functions, and neighbours with the names of Python's own modules.
