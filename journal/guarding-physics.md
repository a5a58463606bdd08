# Bad physics is caught inside the node

**The problem.** A crash or an endless loop must fail one job and name the particle. Otherwise the leg is sent to node after node.

**Options.** This rests on reasoning; a child process was not built. It would survive wild writes. But it needs the bricks in shared
memory, a round trip for each brick it lacks, and twice the processes where 1,000 nodes share a machine. So the physics runs in the node.
Signal handlers jump out of a crash, and a watchdog counts the thread's processor time, so that a pause is not a hang.
A batch that fails is taken again one particle at a time, to find whose fault it was.

**What went wrong.**
- A physics with `catch (...)` swallowed the exception by which the engine ends a step on a fill value. The batch went on, and the *last*
  particle was ended instead. That was a wrong answer, and a test found it. The loop now checks a flag after each particle.
- Jumping out of `malloc` leaves its lock held. At first the watchdog just asked again until the thread was outside the C library.
  Under AddressSanitizer's allocator that hung the test. Now the thread is single-stepped out of any system library. Stepping all the
  way was too slow, and hung it again, so it steps 500 instructions and then runs freely. After 4,000 tries it jumps anyway.

**Results that differ.** Repeating a step catches counters, clocks and `rand()`. It cannot catch a process id, or a seed drawn in the
constructor. So the client also hashes one step on a made-up field, and each node compares. Neither check is a proof.

**Maths.** musl's objects are linked into each physics, and libm is left out, so that anything else fails to link. `-fno-builtin` does not stop the
compiler from folding `std::sin(1.0f)`, because `<cmath>` names the built-in form. Redefining that as the plain function broke `<cmath>`,
whose overloads are `constexpr`. So its argument is hidden from the optimiser instead. Compiling a small file takes about 0.4 s.
