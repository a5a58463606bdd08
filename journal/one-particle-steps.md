# One-particle physics is answered from a batch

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

- **Begin again** (chosen, ef27325). The step is cut short at its question by a jump. When all have asked, the batch is sampled, and all begin again.
- **A stack for each lane** (2e7eccd, removed in 3b8695f). The step waits in the middle, so nothing is done twice.

Best tenth, in ns, on a shared Intel machine. The last two columns ran side by side with AVX2; the first is an earlier run with AVX-512.

| | Before | Begin again | Stacks |
|---|---|---|---|
| The built-in | 27 | 34 | 29 |
| Moves, then `tw::rk4` | 138 | 60 | 79 |
| Moves, then RK4 by hand | 153 | 75 | 97 |
| A random kick, then `tw::rk4` | 172 | 107 | 125 |
| The 3/8 rule by hand | 162 | 131 | 175 |

We expected the stacks to win on the last two rows, and they did not. In two more runs, at a load of 300, each side won some rows. We did not look for the cause.
They also let one particle see another's scratch variables, so they need checks at each switch.
A third way, to run the step through on made-up answers, was not built: we will not give a user's code false winds.

**Keeping it safe.** A jump runs no destructor, and would leak what the step had allocated, at every step. So it is used only for a library whose
imports are all on a short list. A `mutable` cache could be left half updated, so before each jump the physics and its globals are compared with
what they were at the start. `AStep.IsCutShortOnlyIfThatLeavesNothingBehind` tries each case.

**Keeping it worth while.** A step that does much before it asks loses by beginning again. So each stepper times 0 to 5 restarts now and then, and keeps the best.

**Where it stands.** On a quiet AMD EPYC, one run of `bench/kernel/run`, medians. The built-in took 33 ns.

| | ns | of the built-in |
|---|---|---|
| `tw::rk4` | 43 | 1.3 |
| RK4 by hand | 61 | 1.8 |
| Moves, then `tw::rk4` | 63 | 1.9 |
| Moves, then RK4 by hand | 81 | 2.4 |
| A random kick, then `tw::rk4` | 131 | **4.0** |
| The 3/8 rule by hand | 139 | **4.2** |

As whole jobs to time 6 there, three runs each: `jet` 4.38-4.49 s, `jet-single` 5.31-5.49, `jet-nudged` 9.46-9.65, and `jet-batch` 4.79-5.07.
The batch form's stepping was 1.02-1.03 of the built-in's. The rest, about 0.4 s, is what compiling takes; the cache was empty.

**What is missed.** The last two rows. The kick's two normal numbers cost as much as a step: in the batch form it took 2.0 times the built-in (3.4 in a second, noisier run).
The 3/8 rule needs three restarts, and each repeats those before. A file that allocates anywhere, even a `std::vector` in its constructor, is never cut short,
and takes five times the built-in's time if it moves first.
