# guest-09: a header that is saved during a compilation poisons the cache

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiling.py::test_a_header_that_is_saved_meanwhile_does_not_reach_the_cache`, `tests/system/test_compiling.py::test_a_caller_that_ignores_its_children_hears_of_a_mistake`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** A header changed from 3 to 4 just after the preprocessor's pass. Every later job with 3 recorded 4.

**Cause.** The entry was named after one reading of the headers, and compiled from another. Also, if the caller ignored SIGCHLD, a failed
compilation counted as a success.

**Fix.** The preprocessed text, which names the entry, is what is compiled. A compiler whose exit cannot be seen has failed, and the program
resets SIGCHLD.

**Cost.** The same file under another path is compiled again.

**Review.** An independent review tried sound files with pragmas, raw strings, `__LINE__`, names in UTF-8 and odd paths, now that the
preprocessed text is compiled. They gave the records of 0.4.0.
