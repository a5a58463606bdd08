# ocean-02: particles on a coast are stranded at a fold and near a pole

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_coasts.py::test_sliding_keeps_its_speed_over_a_fold_and_near_a_pole`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** Of 200 particles that slid along a coast, 110 were put ashore at a fold, and all 200 within 5° of either pole.

**Cause.** A step that left the plain cells was taken in longitude and latitude, or on the polar plane. It went straight where the coast bends.

**Fix.** The walk of ocean-01 now goes through polar cells, and across any edge at which the mesh meets itself: the cell beyond is found from the
points, and the way is turned round with it. Index space is a poor guide where cells shrink to a pole, so the old step is still used if it stays clear
of land, and keeps its bits. If one of its stages or its end is on land, or the walk meets land, the step in index space is taken.
`test_random_coasts` covers both kinds of fold and three kinds of pole.

**Cost.** Such a step is worked out both ways: within 2° of the pole a run took a third to a half longer. Bits change beside land there.

The step that follows the wind east and north could still jump a closed face between two wet cells. Now open faces must lead to its end, from the end
of the step in index space. An end that is a hair beyond one, as on a flow's line of symmetry over the pole, is drawn in. Where a fold runs through
the centres, the two copies of its last cells could differ by rounding, and a particle beside a wall was found beyond it, so they are made equal. The
tests are `test_random_walls_at_a_fold_and_near_a_pole` and `test_a_line_of_symmetry_over_the_pole_holds_nothing_up`. The time that this takes was not
measured.

**Review.** An independent review tried random coasts and walls at both kinds of fold and three kinds of pole, in two and three dimensions, and at the
folds with coordinates that were floats or up to 0.003° off. It found those two holes.
