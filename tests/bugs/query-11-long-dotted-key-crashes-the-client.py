"""A key with tens of thousands of dots, in `--set` or in a job file, ends the command with SIGSEGV and no message.

Promise: P14 (no request crashes a client), P52, P190 (an unknown key exits 2).
Cause: toml++ bounds the depth of values in brackets, but not of dotted keys, and tables are copied and destroyed by
recursion, so the stack overflows: src/job/job_file.cpp parse_setting, overrule, and the reading of the file.
"""

from query_lib import *

import resource

import tomli_w

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
resource.setrlimit(resource.RLIMIT_STACK, (8 << 20, resource.getrlimit(resource.RLIMIT_STACK)[1]))
Path("job.toml").write_text(text := tomli_w.dumps(jet()))
for depth, control in [(3, True), (60_000, False)]:
    case(
        f"--set with {depth} dots",
        2,
        lambda: attempt("reference", "job.toml", "--set", "a." * depth + "a=1")[0],
        control=control,
    )
    Path("deep.toml").write_text("a." * 5 * depth + "a=1\n" + text)
    case(f"a job file with {5 * depth} dots", 2, lambda: attempt("reference", "deep.toml")[0], control=control)
verdict("a long dotted key crashes the client")
