# guest-06: a confined physics can hold any amount of memory

- Class: security
- State: fixed
- Test: `tests/unit/physics/guest_test.cpp::Guest.CannotHoldMoreMemoryByMakingItReadOnly`, `tests/unit/physics/guest_test.cpp::Guest.IsWeighedWhileItSeemsIdle`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** A physics filled 256 MiB, made it read-only, and went on like that past 3 GiB.

**Cause.** The limit on data counts only mappings that are writable now, and are no stack.

**Fix.** The node also weighs each worker: its private memory, swap and page tables, ten times a second while it works, and with each report
while it is idle. Beyond 2.25 GiB the worker is ended, and a call in progress fails the job. A worker can overshoot by what it fills between
two looks.

**Cost.** One read of `/proc` for each worker and look. It was not measured.

**Review.** An independent review tried a worker that forges its answer and then grows while it seems idle. It was ended.
