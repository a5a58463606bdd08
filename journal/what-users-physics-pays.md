# What a user's physics pays beyond the built-in

*Turns, the guards inside the node and the target of three times were removed in 0.4.0: see [physics is a guest](physics-is-a-guest.md).*

**The problem.** A batch step that only calls `tw::rk4` took 1.07 of the built-in on the jet. One-particle steps with scratch memory took five times.
And we had timed only physics that we wrote to show off [the guessing and the turns](one-particle-steps.md).

Unless it says otherwise, each figure is from a shared Intel machine, and a kernel's is the best tenth of `bench/kernel`, in ns a step.

## The batch form

We suspected flags, copies, records and seeding. None differs. `perf` on 32 nodes, to time 5, in hundredths of the advection kernel's own time:

| | Built in | A user's |
|---|---|---|
| The guard: `sigsetjmp`, the gap in the stack, reading the rounding mode | 0.3 | 1.9 |
| Single steps, among them the one in a thousand that is taken twice | 1.2 | 1.9 |
| The step function itself | 0.4 | 0.4 |
| All that the run did | 184 | 182 |

So the guards cost about 1.3% of a job's processor time, and we keep them. Compiling was another 2%, and the rest was probably noise.
With a fresh compile each time, three whole runs of the jet on a quiet machine now took 1.04, 1.01 and 1.00 of the built-in's (16.9-18.4 s).
The "1.2 in the kernel" was another physics: RK4 written out by hand, whose sums the built-in fuses into its kernel.

Tried and dropped: saving the positions with AVX-512, in the hope that the guard's stores were waiting behind that copy. The copy halved, which is
0.5% of stepping, but the guard did not change, and the AVX2 form went through the stack.

## Compiling

We had left out a precompiled header as too large for 1% of a job. But every new physics pays, and the main job has since come down to ten seconds.

- **The build makes it** (chosen), as `build/lib/tidewright/HASH.gch`. If it is missing, torn or another compiler's, the file is compiled without.
  The library is the same, byte for byte.
- Inside the program, it would be 23 MB on every node. In the user's cache, it would not help a first job. Neither was built.
- It must come first, so a file that has a `#define` before our header does without.

Tracing one particle, in seconds; seven runs each, alternately:

| | Before | Now | Library cached |
|---|---|---|---|
| `jet-batch` | 0.34 (0.31-0.55) | 0.20 (0.15-0.22) | 0.01 |
| The plume example | 0.43 (0.38-0.58) | 0.28 (0.24-0.35) | 0.01 |
| `marrowfield`, whose survey hides some | 0.63 (0.56-0.74) | 0.42 (0.36-0.48) | 0.27 (0.26-0.30) |

The gold linker would save 0.03 s more. It was left out: the fences and the freezing rely on how the usual linker lays out a library.

## Physics as scientists write it

We wrote fifteen from the interface's sketch. `bench/kernel/everyday` kept six, until 0.4.0. Three kinds were beyond three times the built-in, all by our fault.

On the vortices, on a quiet AMD EPYC; e86e8c7 and 37baaba ran alternately. Each is the median of three runs' medians.

| | Before | After | of the built-in |
|---|---|---|---|
| The built-in | 36.4 | 36.2 | |
| The batch form, `tw::rk4` | 37.4 | 37.9 | 1.05 (1.02-1.06) |
| The batch form, RK4 by hand | 45 | 43 | 1.2 |
| `decay`, as in the sketch | 50 | 50 | 1.4 |
| `walk`, with three normal numbers | 75 | 75 | 2.1 |
| `scalar`, one at every step | 139 | 65 | 1.8 |
| `history`, a State of 392 bytes | 94 | 75 | 2.1 |
| `scratch`, in a `mutable` member | 155 | 62 | 1.7 |
| `thread_local` | 166 | 73 | 2.0 |

`history` was over three times only on the Intel machine: 85-100 against 28-31, and now 60-79. There, two half steps of RK4 by hand take 121-138, for twice the work.
Sparing `normal()` its saving of registers gained nothing that we could measure.

- **A scalar** went by the Sampler's general path, and cost more than three steps of RK4. On wind files, `tw::rk4` and one scalar took 157.
  A kernel for one sample made that 93. Guessing the batch's arguments, as for the wind, made it 53. After a move that cannot be guessed it is 86.
- **A large State** was copied in and out by `rep movs`, which is slow to start. It now goes by `memcpy`. Stepping it in place would spare one copy of the two,
  since a step that meets a fill value must be undone. That was not built.
- **Scratch memory** ended the turns, since all lanes shared one frozen physics. Now what belongs to a lane may be written to. The physics' calls of `__tls_get_addr`
  give each lane its own block, known by its stack. And after a first fault the turns get a second try, with an instance for each lane.
  Globals stay frozen, so a lane still cannot see another's work. A variable whose address was kept before the lanes began is frozen too, or rules out turns.
  A whole copy of the library for each lane would also have covered `static` scratch. It was not built: that is a race on any node with two threads,
  and 32 copies of the code would crowd the instruction cache.

Two hundred odd jobs (`tests/faults/odd_jobs.py`) gave the old program's results. For those, `scripted.cpp` was given a `mutable` member and scalars, or a thread-local vector.

## Thread-locals gave wrong bits, and took three tries to mend

An independent review wrote a physics whose constructor sets a `thread_local`. The lanes had the initial value instead, and nothing noticed.
Such a file was right only on one thread, but there it had been right.

1. No turns if the constructor changes one (805b3e5). But a static variable's initialiser could do the same, in the sample step.
2. Take the sample step twice, and compare what it leaves, allowing addresses to differ (8c21b9f). The review beat that with a pointer, and with a member that points at a thread-local.
3. **Do not guess** (8de3833). With thread-locals there is no sample step, so any write to a static variable crashes the copy and ends the turns. The constructor's own
   thread-locals are made unreadable, so a pointer to them crashes too. That is less code than the second try. All twelve of the review's files give the old bits.

A file with both a `thread_local` and a function's `static` table now does without turns.

## When the system refuses memory

A refused `mmap` or `mprotect` aborted the node. Now there are no turns, or no fences, and the job goes on. A test refuses each call of `mprotect` in turn.
It found that our first fix crashed at exit: a copy that could not be thawed was left loaded, and the loader then wrote to its globals.

## What is missed

- The batch form is not quite as fast as the built-in: it pays for the guards, and for compiling once.
- A State of 4 KiB takes about ten times the built-in's, from copying.
- A step that cannot be guessed still takes five times if it writes to a `static` variable, or its file uses streams.
