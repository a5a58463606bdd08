# client-13: a release's kilograms become grams

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_kinds_of_quantity.py`, `test_a_releases_kilograms_are_no_grams`, `test_nor_are_they_in_cpp`
- Found by: an independent test (client)

**How it showed.** A Python physics declared `mass=(1.0, "g")`, and a release gave 2 kg. The result said 2 g. C++ that took up the mass and recorded it in grams did the same.

**Cause.** Seeds' arrays and earlier jobs were held against the physics' units, but releases were not.

**Fix.** If the physics takes up `mass`, and declares or records it in other units than kg, the first released particle is seeded and recorded at submission. The job is refused unless that record shows a conversion: it must be nearer to the converted value than to the given one, or, for units that cannot be converted, differ from the given one. Refusing every such physics would have refused those whose `seed` converts, and converting for them would have done so twice.

**Cost.** Newly refused: releases with a `mass` in such units as g, mol or Bq that is left unconverted, or is not recorded. Masses and grids that such jobs stored have the wrong units.
