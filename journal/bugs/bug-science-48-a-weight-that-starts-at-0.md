# science-48: a footprint is off by an amount that starts at 0

**Closed in 0.9.0.** The grid [declares its weight](../weights-and-carried-values.md) a factor or an amount. The rest is as of 0.8.0.

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_grids.py::test_a_footprint_is_not_off_by_an_amount_that_starts_at_0`
- Found by: an independent tester of the fixes

**How it showed.** With releases of 30 kg and the weight `"kg": p.mass * switch`, a footprint was six times too large. With `tracer=0.0` that the first step sets to 5, it was five times. An amount below 1 also passes in a job that goes on.

**Cause.** A footprint divides by the number of particles, or by the releases' mass. Only the first record shows whether the weight fits that.

**Fix.** [science-46](bug-science-46-footprint-off-by-the-weight.md) checks the first record, and bounds the later ones of a release's `mass`. Other weights have no such bound: a factor that a step sets may rightly be 5, and its records are those of an amount of 5. To demand 1 in a job that goes on was tried, and refused sound footprints of fading tracers.

**Cost.** Weigh a footprint by a pure factor, or by a release's own mass under the name `mass`.
