# guest-23: complex numbers are divided by each node's own library

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiling.py::test_complex_numbers_are_not_divided_by_the_machines_own_library`
- Found by: a developer, attacking the fix of guest-04

**How it showed.** With another `__divdc3` loaded into the process, a physics that divides `std::complex` numbers gave other positions, with
exit 0. Versions of libgcc may divide differently, so nodes need not agree with each other or with `reference`.

**Cause.** The compiler turns such a division into a call to libgcc. The physics was linked to the shared one first, which each machine
brings itself.

**Fix.** The static libgcc comes first, so its arithmetic travels with the physics.

**Cost.** A few hundred bytes in such a physics. No bits change on one machine.
