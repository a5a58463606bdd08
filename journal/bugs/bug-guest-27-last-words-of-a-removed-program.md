# guest-27: a job crashes every node if the program has been removed

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_crashes.py::test_it_fails_though_the_program_has_been_removed`, `tests/system/test_installation.py::test_nodes_go_on_with_their_own_code_when_the_program_is_replaced`
- Found by: a developer, following a lead about upgrades

**How it showed.** The program's file was removed under running nodes. A job that crashes nodes then took 11 of 12, and was never failed.

**Cause.** A dying node ran the program by its path, to tell the coordinator. Workers and the readers of files were not affected.

**Fix.** It runs `/proc/self/exe`, as they do.

**Cost.** None.
