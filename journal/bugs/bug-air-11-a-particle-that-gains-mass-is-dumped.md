# air-11: a particle that gains mass is stopped, and its mass dumped

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_well_mixed.py::test_deposition_stops_only_the_particles_that_it_has_spent`
- Found by: an independent test of 0.16.0

**How it showed.** A physics added 1 g/s to particles that rain washed out. After 29 hours each was `stopped` with 4.7 kg, which it deposited at once, with no warning (P372, P509).

**Cause.** `Step::deposit` judges "a billionth of its mass" by the sum of all losses' exponents, and not by the mass.

**Fix.** A particle keeps the mass that it has deposited, in the exponent's place. It stops when deposition takes it below a billionth of that. One that its physics has emptied goes on.

**Cost.** None. A particle that only loses mass stops at 10⁻⁹ of it, and no longer at e⁻²¹.
