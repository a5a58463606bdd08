# guest-01: a State with an array of padded structs has real bytes set to zero

- Class: wrong answer
- State: fixed
- Test: `tests/unit/physics/state_test.cpp::State.OfAnyLayoutKeepsEveryNumber`

**How it showed.** With `struct { struct { double mass; int number; } bins[8]; bool wet; double age; }`, the first mass became 7.6e-322, in
`reference` and on a cluster, with exit 0.

**Cause.** The engine cleared a State's padding with `__builtin_clear_padding`. After an array that it clears in a loop, g++ 12 goes on from
the array's start.

**Fix.** The engine never writes to a State. Nothing that names results depends on a State's bytes. The repeated step compares States only
if the compiler can show that they have no padding and no union. `State.TravelsWithItsPaddingCleared` demanded the faulty behaviour, and
`State.TravelsAsThePhysicsLeftIt` replaces it.

**Cost.** A physics that is not deterministic, and whose State has padding, is noticed only once the difference reaches a position or a
record.
