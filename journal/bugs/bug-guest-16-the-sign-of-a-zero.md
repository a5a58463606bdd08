# guest-16: the kernels and the sampler differ in the sign of a zero

- Class: wrong answer
- State: fixed
- Test: `tests/unit/physics/bits_test.cpp::Bits.OfAZeroAtTheStartOfAnUnevenAxis`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** At x = -0.0, on an uneven axis that begins at 0, with -0.0 in the file, a cluster recorded -0 and `reference` 0.

**Cause.** The sampler replaced a coordinate that equals the axis' start by that start. The kernels kept it.

**Fix.** The sampler keeps it too.

**Cost.** That zero's sign changes in `reference`.

**Review.** An independent review tried zeros of both signs in each coordinate and in time, at the start, middle and end of each axis. The
kernels and the sampler agreed.
