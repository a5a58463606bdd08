# One-particle physics is answered from a batch

**The problem.** Most users will write `step` for one particle, and that must take at most three times the built-in's time. But one
particle's four samples each wait for the one before. Our first code for it took 365 ns a step, against 30.

| Option | ns a step | |
|---|---|---|
| Tune the single sample: all in registers, rare cases as branches | 128 by `tw::rk4`; 143 by hand | Kept, as the fallback. Not enough alone. |
| Run each particle's `step` as a coroutine, and batch their samples | not built | Eight switches a step, and a stack for each lane, under a guard that jumps. |
| **Chosen:** when one particle calls `tw::rk4` from where its step began, work it out for the whole batch | 35 | |
| The same for `field.wind` at the textbook stages | 60 | A hand-written RK4 has the built-in's probes to the bit, since halving is exact. |

In the same run the built-in took 27, and a hand-written batch RK4 33. All are the best tenth of `bench/kernel/run` on the vortices,
on a shared machine.

An answer is used only for exactly the arguments that it was worked out for, so a wrong guess changes no bit.
`Bits.OfAHandWrittenRk4AreThoseOfTheBuiltIn` and `Bits.AreTheSameInBothFormsOfStep` check that.

**What is missed.** A physics that moves the particle before it samples, or has other stages, takes five times the built-in's time.
`docs/physics.md` says to call `tw::rk4` first.

**A surprise.** Much of the 365 ns looked like stalls: a position stored a double at a time, and then loaded two at a time.
Three files are compiled without that vectorisation, and results are stored in pairs.
