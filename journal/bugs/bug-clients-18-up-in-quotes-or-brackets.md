# clients-18: `positive "up"` and "(up)" in a `long_name` are passed over

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_a_description_says_which_way_a_vertical_wind_points`, `tests/unit/dataset/direction_test.cpp`
- Found by: an independent tester of the fixes to the clients

**How it showed.** On an axis of depth these, "(>0 up)" and "positive towards the surface" all made the particle sink.

**Cause.** Quotes were taken for letters. A bare "up", and a "positive" with no known direction beside it, were ignored.

**Fix.** The first three are read. Another bare "up" or "down" is a hint, as in clients-17. A "positive" or "negative" with no known direction is refused, unless it names the axis, as in "positive along z".

**Cost.** Bits change for such files. "positive into the ocean" needs the attribute `positive`, even if the wind runs along its axis.

**Review.** An independent tester found that this fix dropped a bare minus sign, so that "(- = down)" turned a wind round and "(+ up, - down)" was refused. A "-" beside a stop is now a sign. The test has those cases.
A second tester found that "+/-" and ":-" then turned winds round, and so did "down (-)". The first two are read rightly, and the third is refused.

**Rewritten.** A third tester found wrong signs for "(+ = descent)", "(+ downdraft)", "(down/up: +/-)", "(-/+ = up/down)" and ": - downward", and that "(positive for ascent)" was refused. Each round of new cases had broken others, because what was not understood was passed over. `src/dataset/cf/direction.cpp` now reads two forms: one sign beside one direction, and a direction that names the wind. Any other sign is refused, and so is a direction that is only mentioned, unless it agrees with the rest or with the axis. Signs and directions are still known by lists of English words, so a description with none of them is taken to say nothing.

That costs some descriptions that were read rightly. They need the attribute `positive`, as the refusal says. Nine were cases of the test:

- "(+/- = up/down)", "velocity - upward", "velocity:- upward" and "upward velocity (-)";
- "upwelling/downwelling, up positive", "upward velocity under coastal downwelling" and "velocity of descent positive up";
- on an axis of depth, "integrated from the bottom up" and "during the ascent".

An independent tester found more: "(pos. up)", "upward (positive)", "upward (+)", "(+up/-down)", "(positive direction upwards)", "W - upward air velocity", "(positive upward) including large-scale subsidence", "(nudged towards ERA5)" and "interpolated into z levels".

**Review.** That tester found that the rewritten rule turned a wind round for a sum, as in "(resolved + subsidence)", which 0.6.0 traced rightly. So it did for "(+ subsidence)" and "top-down vertical velocity". The words that the rewrite had added, such as "descent" and "updraft", now turn no wind round, whatever sign is beside them. Nor does a "+" that may be a sum, or a bare "up" or "down" within a name. All are only mentions: the wind runs along its axis if they agree with it, and is refused otherwise. So "(+ = descent)" and "(resolved + subsidence)" need `positive` on an axis of height.

As in 0.6.0, "integrated downward from the surface" was taken to name the wind, and "multiplied by -1" was passed over. The first is now a mention, and a negative factor is refused. Both are known by their words, so other wordings were still misread, until clients-48. The tests have these cases.
