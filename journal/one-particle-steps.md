# One-particle physics is answered from a batch

*Turns were removed in 0.4.0: see [physics is a guest](physics-is-a-guest.md). The guesses remain, and turns have since [come back in another form](steps-in-turns.md).*

**The problem.** Most users will write `step` for one particle, and that must take at most three times the built-in's time. But one
particle's four samples each wait for the one before. Our first code for it took 365 ns a step, against 30.

## First: guess the arguments

| Option | ns a step | |
|---|---|---|
| Tune the single sample: all in registers, rare cases as branches | 128 by `tw::rk4`; 143 by hand | Kept, as the fallback. Not enough alone. |
| **Chosen:** when one particle calls `tw::rk4` from where its step began, work it out for the whole batch | 35 | |
| The same for `field.wind` at the textbook stages | 60 | A hand-written RK4 has the built-in's probes to the bit, since halving is exact. |

In the same run the built-in took 27, and a hand-written batch RK4 33. All are the best tenth of `bench/kernel/run` on the vortices,
on a shared machine.

An answer is used only for exactly the arguments that it was worked out for, so a wrong guess changes no bit.
`Bits.OfAHandWrittenRk4AreThoseOfTheBuiltIn` and `Bits.AreTheSameInBothFormsOfStep` check that.

**A surprise.** Much of the 365 ns looked like stalls: a position stored a double at a time, and then loaded two at a time.
Three files are compiled without that vectorisation, and results are stored in pairs.

## Then: physics that moves before it samples

Nothing can be guessed for that, and it took five to six times the built-in's time. Two ways to collect the arguments were built.

- **Begin again** (ef27325, removed in b37846e). The step is cut short at its question by a jump. When all have asked, the batch is sampled, and all begin again.
- **A stack for each lane** (2e7eccd, removed in 3b8695f). The step waits in the middle, so nothing is done twice.

Best tenth, in ns, on a shared Intel machine. The last two columns ran side by side with AVX2; the first is an earlier run with AVX-512.

| | Before | Begin again | Stacks |
|---|---|---|---|
| The built-in | 27 | 34 | 29 |
| Moves, then `tw::rk4` | 138 | 60 | 79 |
| Moves, then RK4 by hand | 153 | 75 | 97 |
| A random kick, then `tw::rk4` | 172 | 107 | 125 |
| The 3/8 rule by hand | 162 | 131 | 175 |

We expected the stacks to win, did not look for why they lost, and chose to begin again. That was a mistake. It left the last two rows at four times
the built-in, since each restart repeats those before. A jump runs no destructor, so a file that allocated anywhere was left out, and took five times.
And each stepper had to time 0 to 5 restarts, to see which paid.

A third way, to run the step through on made-up answers, was not built: we will not give a user's code false winds.
Nor was a faster single sample. Four samples are one chain of some 350 cycles by our count, and remembering the cell would cut too little of it.

## So: stacks after all, with a cheap turn

The 3/8 rule, best tenth, in ns, on the shared Intel machine. The built-in took 24-25. Each row ran beside the one that it is compared with.

| | ns | against | |
|---|---|---|---|
| The user's own code passes the turn, by one call that ends in a jump. The stacks' tops are staggered by a page and some lines | 83 | 112, beginning again | |
| Fewer instructions: the lanes are a list, and the question is a byte | 105 | 99 | No gain. The run was noisy |
| The round and the lane are handed on in registers | 79 | 94 | Kept |
| The turn as inline assembly, which saves no registers | 73-74 | 73 | Dropped. It could not have named AVX-512's registers either |
| The first question answered before any lane begins | 69-73 | 69-71 | Dropped |

We guessed that instructions were the cost. It was a chain of loads: each turn popped a pointer, read the lane through it, and read the next stack through that.
The first trial probably lost to its returns. It switched inside the engine's functions, and so each `ret` went elsewhere than the processor expected.
Its stacks were also 8 MiB apart, in one set of the TLB. We did not measure those two apart.

**Keeping it safe.** Steps that take turns could see each other's scratch variables. Comparing memory at each turn, as the restarts did, cannot cover a large table.
So turns are taken by a second copy of the library, whose globals, heap and physics are made read-only after one step. The check then costs nothing.
A step that writes there faults before it has changed anything. After any fault the copy is dropped, and the batch is stepped the plain way.
So turns never decide whom to blame. A step may keep a vector of its own across its question. `unit/physics/turns_test.cpp` tries each case.
Ninety random orders of moving, drawing and sampling (`faults/physics/scripted.cpp`) gave the same results as the code before.

Freezing the first copy would have spared a second constructor. But threads share its heap, and `seed` and `record` may write.

Guessing stays. It is quicker where it works, and it works in any file. Turns begin when a quarter of the steps have asked something that was not guessed.

## Random numbers

The generator was a quarter of a step of the Marrowfield example. Now the first draw makes the first four words for the whole batch.

| Philox alone, ns a lane | Random123 | with `mulx` | ours, AVX2 | ours, AVX-512 |
|---|---|---|---|---|
| | 9.3 | 8.5 | 11.0 | 6.9 |

By that, vectors were not worth having. But inside the step Random123's took about 14 ns, and with AVX-512 a step was 4.5 ns quicker. So both are there.
`normal()` does the common case of Boost's ziggurat itself, and `moved()` is inlined off the sphere. The example's step, on one core with real files,
went from 53.2, 53.2 and 42.3 ns to 44.6, 42.9 and 34.6 in three pairs of runs.

An independent review found a wrong answer here. A `Random` that was copied into the `State` before its first draw pointed into the batch (fixed in 8d52ba1).

## Compiling

Nine runs each of the example, alternately, on the shared machine. Parsing the standard headers is three quarters of it.

| | Median, s | |
|---|---|---|
| As it is | 0.35 | |
| A precompiled header | 0.20 | Not taken: 23 MB that fit one build of one compiler, for 1% of a job |
| Without `<cmath>`'s special functions | 0.31 | Not taken: a physics may use them |
| The gold linker | 0.32 | Not taken |
| Without the linker's plugin; on huge pages | 0.37; 0.38 | |

The compiler now runs while the wind files are surveyed. Tracing one particle of `marrowfield` with no cached library took 0.61-0.86 s, and now takes 0.53-0.62 (five runs each).

## Where it stands

`bench/kernel/run` to time 0.12 on a quiet AMD EPYC. Each is the median of three runs' medians, in ns; be759f3 and 1476eac ran alternately.

| | Before | Now | of the built-in |
|---|---|---|---|
| The built-in | 32 | 33 | |
| The batch form, RK4 by hand | 40 | 40 | 1.2 |
| `tw::rk4` | 44 | 45 | 1.4 |
| RK4 by hand | 61 | 62 | 1.9 |
| Moves, then `tw::rk4` | 64 | 59 | 1.8 |
| Moves, then RK4 by hand | 82 | 84 | 2.5 |
| Moves by a table in a `std::vector`, then `tw::rk4` | 158 | 51 | 1.5 |
| A random kick, then `tw::rk4` | 126 | 89 | 2.7 |
| The 3/8 rule by hand | 138 | 96 | 2.9 (2.6-3.1) |

Whole jobs were timed only with the restarts, to time 6: `jet` 4.38-4.49 s, `jet-single` 5.31-5.49, `jet-nudged` 9.46-9.65, and `jet-batch` 4.79-5.07.
The batch form's stepping was 1.02-1.03 of the built-in's. The rest, about 0.4 s, is what compiling takes.

**What is missed.** The 3/8 rule is at the limit, not safely within it: by best tenths it is 2.9-3.2, there and on the Intel machine.
A step that cannot be guessed, and cannot take turns because it writes to a `mutable` member or has a `thread_local`, took about five times the built-in's.
[That was mended later](what-users-physics-pays.md), and the precompiled header was taken after all.
