# The bundle is edited to run on an older glibc

**Problem.** The bundle and the wheel are made of Debian 12's libraries, so they needed glibc 2.36. Most laboratories run RHEL 8 or 9, or Ubuntu 22.04,
which have 2.28 to 2.35. There the loader refused the program.

`objdump -T` showed how little the gap is. The two programs and 55 libraries ask for some 70 symbols at versions above 2.28. About 50 are old functions that
moved from libpthread, libdl and libresolv into libc, or got a faster entry in libm. Nine had other names (`stat`, `res_query`). Nine are new.

## Options

| Option | Tried? | Outcome |
|---|---|---|
| Build on an old base | No | Every dependency would be built from source or taken from a second packager, and `make wheel` would no longer work on a plain Debian 12 |
| Ship glibc, and start through its loader | No | `/proc/self/exe` would be the loader, and workers, helpers and crash reports start themselves by it. A physics that was linked against a later glibc would not load. The machine's name services would run inside a stranger's libc |
| Link statically | [Earlier](a-cheap-read.md) | It cannot load physics or netCDF |
| Take the versions off, and supply what is missing | Yes | Chosen |

`tools/lower-glibc` takes the version off each symbol that 2.28 has, or that `src/cli/launcher/old_glibc.c` supplies. That library is searched after libc, so a recent
machine still uses its own functions. A symbol that is in neither keeps its version, the wheel's tag rises to suit, and `test_wheel.py` fails.

## What it took

- **Versions must be removed, and not lowered.** Before 2.30 the loader stops searching at the library that a version names, and `pthread_create` is not in that libc.
- **`__libc_start_main`** has the same name and another contract: since 2.34 it calls the constructors itself. The programs call a wrapper under another name.
- **`posix_spawn_file_actions_addclosefrom_np` cannot be supplied.** A list of open files would race with other threads. Workers and helpers now close their own, first of all.
- **`pthread_cond_clockwait`** waits by the time of day. On such a machine, setting the clock back lengthens a wait that is under way. Nodes' timers do not use it; idle threads and the watch on the cache do.
- **The launcher is static,** since it must load nothing before it has checked whose the libraries are.
- **Linux 4.18** needed no change. The two later kinds of advice on memory were already only hints, and glibc does without `clone3` and `close_range`.

## Compilers

| g++ | Outcome |
|---|---|
| 8 (RHEL 8), 10 (Debian 11) | Lack options, or `__builtin_bit_cast`. They are now named, with the remedy |
| 11 (RHEL 9, Ubuntu 22.04) | The same digests. Of 202 tests of physics, one failed: a mistaken `seed` in a class template was let through, since 11 lists an alias as `B<S>::Drop`. Mended |
| 14 | The same digests, and all 202 as with 12. But a physics that calls `std::string::replace` needed `GLIBCXX_3.4.31`, which the bundle lacks, as it did in 0.8.0 |

Such a library is now linked again with its compiler's static libstdc++: 590 KB with `<iostream>`, against 50. Doing so always would need a package that RHEL does not install by default.

## Evidence

- `test_old_linux.py`: the wheel, installed by pip in a root that holds only conda-forge's glibc 2.28, Python and g++ 11, under a filter that refuses what Linux 4.18 lacks.
- Once, by hand, 216 system tests ran on that glibc under that filter, and 209 passed. The other seven preload libraries that were built for 2.36, or need the build's folder.
  Four of them, on crashes, passed when their libraries were built for 2.28.
- Once, in a Debian 11 root (2.31), a cluster gave the reference's digest. Debian 10 could not be had. No real RHEL, and no real old kernel, was tried.
- `auditwheel show` finds no version of glibc above 2.28. It still says 2_35, since it counts a library named libstdc++ as the system's, though the wheel carries it.
- `--version` takes 4.7 ms, and took 5.1 with the bundle of 0.8.0: medians of 1,500 alternating starts on a busy machine. The static launcher pays for four more small libraries.

## Wrong guesses

- We took `REQUESTS_CA_BUNDLE` for one of the usual variables. Heeding it would change whom existing set-ups trust, so it is not read.
- A variable that names a missing file looked like an error to report. But Slurm carries variables to machines that keep their certificates elsewhere, so it is passed over.
  That trusts nobody new: libcurl always read the system's folder as well.
