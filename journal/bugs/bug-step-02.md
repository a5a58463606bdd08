# step-02: a sum counts terms twice

- Class: wrong answer
- State: open
- Test: `tests/bugs/step-02-a-sum-counts-terms-twice.py`, expected to fail
- Found by: an independent test (step)

**How it showed.** A loop of C++ physics that adds two members of each element of an array counts some terms twice: 6.86 for -0.52.

g++ 12.2 vectorises `net += bin[j].lost; net += bin[j].gained;`, whose loads are not in the order of memory, as a sum in
order, and adds some lanes again. Which ones depends on the instruction set. The job is done and wrong, `reference` is
wrong too, and they differ. Broken: P2, P167, P199, P309. The control keeps the sum in a `volatile`.

**Cause.** src/physics/compile/compiler.cpp, compiling_options(): the loop vectoriser of g++ 12.2, which plain -O2 turns on
too. -fno-tree-loop-vectorize mends this case. Nothing compares the builds beyond the first particle's first step
(prepare.cpp, trial_of()).

**Fix.** None yet. The plan is to compile without the faulty passes, and check what the physics gives.
