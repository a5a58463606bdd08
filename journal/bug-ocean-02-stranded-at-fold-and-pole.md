# ocean-02: particles on a coast are stranded at a fold and near a pole

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_coasts.py::test_sliding_keeps_its_speed_over_a_fold_and_near_a_pole`

**How it showed.** Of 200 particles that slid along a coast, 110 were put ashore at a fold, and all 200 within 5° of either pole.

**Cause.** A step that left the plain cells was taken in longitude and latitude, or on the polar plane. It went straight where the coast bends.

**Fix.** The walk of ocean-01 now goes through polar cells, and across any edge at which the mesh meets itself: the cell beyond is found from the
points, and the way is turned round with it. Index space is a poor guide where cells shrink to a pole, so the old step is still used if it stays clear
of land, and keeps its bits. If one of its stages or its end is on land, or the walk meets land, the step in index space is taken.
`test_random_coasts` covers both kinds of fold and three kinds of pole.

**Cost.** Such a step is worked out both ways: within 2° of the pole a run took a third to a half longer. Bits change beside land there.
