# Bad physics is caught inside the node

*Replaced in 0.4.0 by [worker processes](physics-is-a-guest.md).*

**The problem.** A crash or an endless loop must fail one job and name the particle. Otherwise the leg is sent to node after node.

**Inside the node** (chosen). Signal handlers jump out of a crash, and a watchdog counts the thread's processor time, so that a pause is not a hang.
A batch that fails is taken again one particle at a time, to find whose fault it was.

**In a child process** (0a73cc8, removed in c36c880; set `TIDEWRIGHT_PHYSICS_IN_CHILD=1` there). Each stepper is a process with the same guards. It maps the
node's bricks read-only. A visit is one round trip on a socket, and each further brick is another. The digests were the same.

`jet-batch`, alternately, on a machine that others kept busy:

| | Inside | Child |
|---|---|---|
| 32 nodes, to time 6, three runs: seconds | 7.6-8.2 | 9.9-13.2 |
| The same, processor seconds | 130-153 | 176-219 |
| 256 nodes of 8 MiB, to time 3, one run: seconds | 6.4 | 13.8 |
| The same, processor seconds | 173 | 389 |
| A child's own memory, with its page tables | | 1.3-1.7 MiB |

The cost grows as visits shrink. It was not run on 1,000 nodes, where it would add 1,000 processes and about 1.3 GiB for each job.
Shared memory had no huge pages on this machine. One round trip for a whole task would cost less, and was not built.

Then one particle, at one step, wrote past the end of a `std::vector` of 16 doubles. Four nodes, a second job beside it, and two runs of each:

| Doubles too many | Inside: nodes alive | the other job | Child: nodes alive | the other job |
|---|---|---|---|---|
| 4 | 2, 3 | done | 4, 4 | done |
| 48 | 2, 2 | done | 4, 4 | done |
| 984 | 1, 1 | paused | 4, 4 | done |
| 99,984 | 1, 0 | paused; no answer | 4, 4 | done |

No run gave a wrong digest, which is luck. With a child, the bad job finished or failed alone, though the message named no particle.

**Why inside, and what that costs.** Time is what a job is judged by, and every user's job would pay 35-43% more processor time, and over twice on many nodes.
But the harm was worse than we had reasoned. We expected a stray write to cost a node. In fact the particle was sent again, and took one node after another.

**Fences** (added after that table). An overrun now lands in memory that is the job's own.

| Past the end of | What takes it | Noticed |
|---|---|---|
| A vector, or a block from `new` or `malloc` | A heap for each loaded physics (`runtime/heap.cpp`), unmapped with it | By a seal after the block, when it is freed |
| A static array | 1 MiB that cannot be touched, after the library's data | If it reaches the fence |
| A member array, or a batch's States | A mapping between two such fences | If it reaches the fence |
| A local array, or one particle's State | A gap of 1 MiB in the stack, with the engine's registers saved above it | If it reaches a return address |

`system/overruns` writes 4, 48, 984 and 99,984 doubles too many in nine ways, beside a second job on three nodes. All nine pass. Before, none did:
eight failed, and one was still waiting, with one node alive, when we stopped it.

`kernel_bench` on the vortices, in ns a step. Each is the best tenth of a run; three runs, alternately, on a very busy machine:

| | Before | After |
|---|---|---|
| One particle | 34.4-53.0 | 34.1-35.0 |
| One particle, moved first | 54.1-58.0 | 54.5-56.1 |
| Batch | 32.2-56.2 | 32.0-32.7 |
| A vector in each step | 58.2-91.5 | 59.0-59.4 |

These were reasoned about, and not built:
- `std::pmr`'s pools, in place of our own free lists. They keep unchecked bookkeeping beside the blocks. Shared between threads they need a lock, which a jump would leave held.
- A copy of libstdc++ in each physics, so that strings could use the heap too. The shared one frees strings that the physics made, as in `std::getline`.
  But a copy makes the library large, and hides the imports by which we know that steps may take turns. So `char`s stay on the node's heap.
- `-fstack-protector` and checked indices. They would notice more, but physics with no mistake would pay.

**Still not contained:** wild pointers, overruns of 1 MiB or more, and the rest of the list that the manual then had. A short overrun of an array can
silently spoil its own job's results. A cluster that many people share would still be safer with the child.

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

## The rounding mode

**A wrong answer, found by an independent review.** A step that set the rounding mode left the node's thread in it, and a later job of the built-in rk4 was
"done" with other bits. Even a step that restored the mode did so, once lanes took turns and each saved what the last had set. We had thought only of memory and signals.

Now the guard puts the usual mode back after every call, and while the engine makes a brick; so does the loader. A call that leaves it changed fails its job, since later
particles of its batch have already felt it. Turns end if a round leaves it changed. A step that sets a mode for only some particles, samples the wind, and restores it, is caught only by the sampled checks.
