# left-12: an index beyond an array of `tw::Vec` changes the State's next member

- Class: wrong answer
- State: open
- Test: `tests/bugs/left-12-an-index-beyond-an-array-of-vecs-changes-the-next-member.py`
- Found by: a test of what the fix of [sixth-03](bug-sixth-03-an-index-beyond-an-array-of-vecs-changes-another-particle.md) leaves

**How it showed.** A State had `tw::Vec trail[4]`, and then a mass of 1. A step wrote 7 to `trail[4][0]`. The job was done with a mass of 7, though docs/physics.md says that such an index fails it (P77).

**Cause.** g++ takes `trail[4]` for the legal `&trail[4]`, and the guards lie only round the whole State.
