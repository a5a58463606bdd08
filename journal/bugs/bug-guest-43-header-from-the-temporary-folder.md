# guest-43: `#include "../x.h"` finds another user's `/tmp/x.h` first

- Class: security
- State: fixed
- Test: `tests/system/test_compiling.py::test_a_header_is_never_found_by_way_of_the_temporary_folder`
- Found by: an independent tester

**How it showed.** A physics included `"../constants.h"`. A file of that name in the temporary folder was compiled in its place, so the job was done with other constants. In `reference` that file's code ran unconfined. And `#include "physics.cpp"` included the file itself.

**Cause.** The source was copied to `physics.cpp` in a folder just inside the temporary one. g++ looks beside the file that it reads, and then in the folder of our headers, which was the same. From there `..` led out.

**Fix.** The copy and our headers lie 64 folders deep in the private one, and the copy has a name of our own.

**Cost.** None.
