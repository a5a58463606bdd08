# python-66: a physics file gets the session's old copy of an edited neighbour

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_module_that_was_edited_since_the_session_loaded_it_is_refused`
- Found by: an independent tester

**How it showed.** A notebook imported `constants`. After an edit of that file, `tw.trace("decay.py")` still used the old rate, without a word.

**Cause.** A hole in the fix of python-06. A module was set aside only if the physics' folder had another file of that name.

**Fix.** A digest of each of the user's modules is noted when it is imported or reloaded. A physics file that imports one whose file now differs, directly or through others, is refused. The message names the file, and `importlib.reload` or a restart.

**Cost.** `import tidewright` adds a finder to `sys.meta_path`, which only takes those notes. An import statement counts as a use even if it is never run, and a changed comment counts as an edit. Python keeps no record of what it loaded, so an edit is not seen if it was made before `import tidewright`. For a module that was loaded later by other means than `import`, edits are seen from the first physics that uses it. A reload is trusted to do what Python does: it leaves what other modules took with `from`, and a `.pyc` can hide an edit of the same size within one second.

**Review.** The first fix ran all of the user's modules again, and made parameters again with `pickle`. An independent tester showed that this broke sessions that 0.6.0 traced rightly, with no file edited. An `Enum` in a parameter no longer equalled the physics' own, `config.RATE = 7` was lost without a word, and a module could not be found after a change of folder. That fix is undone, and the session's modules are used as in 0.6.0. `test_an_unedited_module_is_used_as_the_session_has_it` has these cases.

Another tester found that an edit which IPython's `%autoreload 2` has patched in is refused too, though 0.6.0 traced some such edits rightly. To accept those was tried, and undone: a third tester then got an old value that was derived from the edited one, without a word. So that cost stays. `%autoreload 2 --full`, or `importlib.reload`, gets past it.
