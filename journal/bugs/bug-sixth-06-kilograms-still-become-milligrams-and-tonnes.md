# sixth-06: kilograms are taken for mg or tonnes, if `seed` changes the mass

- Class: wrong answer
- State: open
- Test: `tests/bugs/sixth-06-kilograms-still-become-milligrams-and-tonnes.py`, expected to fail
- Found by: an independent test (sixth)

**How it showed.** A physics' mass is in mg, ug or t, and its `seed` takes a share of it (p.mass *= 0.5). A release of 2 kg is recorded as 1 mg, or 1 t.
The same physics in g is refused, as client-13's test shows.

Promises: P86, P312, P268; atmosphere.md: a physics must convert it "or is refused".

**Cause.** src/job/unit_spellings.cpp, product_in() knows no mass but kg and g. For other units, is_converted() in
src/physics/seeds/released_mass.cpp takes any change for a conversion.

**Fix.** None yet. The plan is to mend the function that the cause names.
