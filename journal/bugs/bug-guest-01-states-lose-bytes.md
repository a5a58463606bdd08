# guest-01: a State with an array of padded structs has real bytes set to zero

- Class: wrong answer
- State: fixed
- Test: `tests/unit/physics/state_test.cpp::State.OfAnyLayoutKeepsEveryNumber`, `tests/unit/physics/state_test.cpp::State.ThatDiffersBetweenRunsIsNoticedWhateverItsPadding`, `tests/unit/physics/state_test.cpp::State.MayHaveAnythingInTheSpareBytesOfALongDouble`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** With `struct { struct { double mass; int number; } bins[8]; bool wet; double age; }`, the first mass became 7.6e-322, in
`reference` and on a cluster, with exit 0.

**Cause.** The engine cleared a State's padding with `__builtin_clear_padding`. After an array that it clears in a loop, g++ 12 goes on from
the array's start.

**Fix.** The engine never writes to a State. Nothing that names results depends on a State's bytes. The repeated step compares only the
bytes that the compiler shows not to be padding. `State.TravelsWithItsPaddingCleared` demanded the faulty behaviour, and
`State.TravelsAsThePhysicsLeftIt` replaces it.

**Cost.** In a State with a `long double`, the repeated step compares only the first 7 of every 16 bytes.

**Two holes in the first fix.** It compared no State that had padding, so a job whose `struct { double x; int n; }` differed between runs was
done, where 0.4.0 failed it. And it compared the six spare bytes of a `long double`, so a sound physics could fail as not deterministic. The
bytes to compare are now found as the physics is compiled, by casting ones to a State and back.

**Review.** An independent review tried 480 random layouts, with bit-fields, packed and empty members, against the members' own addresses. It
found the two holes above, and judged the two tests that replace the old one to be as strict only together with the two that it added.
