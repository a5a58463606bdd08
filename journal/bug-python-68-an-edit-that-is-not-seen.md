# python-68: an edit of a module is not seen if the session loaded it unwatched

- Class: wrong answer
- State: open
- Test: `tests/system/test_trace_arguments.py::test_so_is_one_that_was_loaded_unseen` (expected to fail)
- Found by: the developers, in mending python-66

**How it showed.** A session imported `constants`, the file was edited, and only then was `tidewright` imported. `tw.trace("physics.py")` used the old values, as Python itself would. So it does after a `reload` that leaves what other modules took with `from`. A `reload` also keeps the old code if an edit left the file's size and its second of change the same, since Python then trusts its `.pyc`. And `%autoreload` can miss an edit that is made while the cell that imports the module still runs.

**Cause.** Python keeps no record of the text that it loaded.

**Fix.** One was tried, and undone: see [python-66](bug-python-66-a-stale-neighbour.md). To run the modules again lost what the session had set in them, which gave wrong answers with no file edited.

**Cost.** After editing a module, restart the session. After such a quick edit, remove `__pycache__` too.
