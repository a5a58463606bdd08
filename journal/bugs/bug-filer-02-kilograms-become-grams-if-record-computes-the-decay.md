# filer-02: kilograms become grams if `record` computes the decay

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_starting_units.py`
- Found by: an independent test of 0.13.0's last fixes, and repeated by another (filer)

**How it showed.** A C++ physics kept a release's 2 kg as that very number, beside a threshold of 1%. Its `record` gave 0 at first, and then computed what was left, in grams. 1,600 g were recorded as 1.6 g, against P86 and P312. Without the threshold the job is refused.

**Cause.** Beside a threshold, only the trial of [fourteenth-05](bug-fourteenth-05-a-threshold-lets-kilograms-become-grams.md) judges the mass. `shows_the_kilograms()` (src/physics/seeds/released_mass.cpp) needs the greatest record to be the release's number, or to stand in the State where the seed put that. A computed one is neither. It is akin to what [intake-04](bug-intake-04-kilograms-become-grams-if-the-first-record-is-zero.md) leaves.

**Fixed in 0.14.0.** Units are [compared by their declarations](../units-by-declaration.md).
