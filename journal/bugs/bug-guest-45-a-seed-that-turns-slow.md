# guest-45: a `seed` that is slow only for later particles keeps other jobs waiting

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_python_processes.py::test_a_seed_that_turns_slow_keeps_no_other_job_waiting`, and `Guest.ParticlesThatEndAtReleaseDoNotKeepATaskBeyondItsTime` in `tests/unit/physics/guest_test.cpp`
- Found by: an independent tester

**How it showed.** Of two releases, only the second was spun up in `seed`, at 10 ms a particle. A small job beside it had not begun after 45 s. A slow `record` of many particles that `seed` had stopped did the like.

**Cause.** A hole in the fix of python-33. A turn's size came from the turns before, and nothing looked at the clock within it. A visit looked at its clock only after steps.

**Fix.** A turn of seeding also ends after 0.4 s. It may then have seeded any of the shard's particles, since it goes brick by brick, so the places of the others hold zeros until a later turn. A visit looks at its clock after particles that end at release, too.

**Cost.** Each turn looks through the whole shard, and sorts what is left of it if seeding reads the field. That was not measured. A worker is sent the places with each request to seed. No bits change.
