# air-11: a particle that gains mass is stopped, and its mass dumped

- Class: wrong answer
- State: open
- Test: `tests/bugs/air-11-a-particle-that-gains-mass-is-dumped.py`
- Found by: an independent test of 0.16.0

**How it showed.** A physics added 1 g/s to particles that rain washed out. After 29 hours each was `stopped` with 4.7 kg, which it deposited at once, with no warning (P372, P509).

**Cause.** `Step::deposit` judges "a billionth of its mass" by the sum of all losses' exponents, and not by the mass.

**Why it is open.** No fix has been tried.
