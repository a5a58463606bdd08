# guest-24: a program in `/tmp` runs what a stranger has put beside it

- Class: security
- State: fixed
- Test: `tests/system/test_installation.py::test_a_program_in_an_open_folder_runs_nothing_that_a_stranger_put_there`, `tests/system/test_installation.py::test_a_strangers_etcd_beside_the_program_is_not_run`, `tests/system/test_installation.py::test_the_package_takes_no_strangers_program_for_its_own`
- Found by: a developer, following a lead of the review of C++ physics

**How it showed.** A program that was copied to `/tmp/x` imported Python from `/tmp/share`, and one in `/tmp` ran `/tmp/etcd`, though
another user had made them. The Python package took `/tmp/build/bin/tidewright` in the same way.

**Cause.** Files that are installed with the program were found from its path alone.

**Fix.** Such a file is passed over if part of the way to it lies in a folder that is open to all, and belongs to neither the user, root nor
the program's owner. That holds for ecCodes' tables too.

**Cost.** None. The bundle's libraries are guest-37.
