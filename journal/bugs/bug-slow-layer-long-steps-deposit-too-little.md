# slow-layer: under a layer that mixes slowly, long steps deposit too little

- Class: wrong answer
- State: open
- Test: `tests/system/test_well_mixed.py::test_dry_deposition_does_not_depend_on_the_step`, as an expected failure
- Found by: measurements of the fix of [probe-03](bug-probe-03-deposition-under-a-shallow-layer-depends-on-the-step.md)

**How it showed.** Under a simple layer of 100 m with a mixing time of 3,000 s, at 10 m²/s and 3 cm/s, steps of an hour deposit 0.90 of what steps of 30 s do (P372).

**Cause.** Not known. Shorter pieces of the deposition do not change it. [The design page](../well-mixed-on-slopes.md) has the figures.

**Fix.** None yet. The result converges as the step shrinks.
