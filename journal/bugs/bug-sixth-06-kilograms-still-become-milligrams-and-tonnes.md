# sixth-06: kilograms are taken for mg or tonnes, if `seed` changes the mass

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_kinds_of_quantity.py`, `test_a_share_of_a_mass_is_no_conversion`
- Found by: an independent test (sixth)

**How it showed.** A physics' mass was in mg, ug or t, and its `seed` halved it. A release of 2 kg was recorded as 1 mg, or 1 t.

**Cause.** Only kg and g were known as masses. For other units, any change passed for a conversion.

**Fix.** The check knows masses from picograms to gigatonnes. For units such as mol or Bq, whose factor only the physics knows, any change still passes.

**Cost.** Newly refused: such a mass that is scaled but not converted.
