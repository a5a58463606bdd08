# clients-48: some wordings of a `long_name` give a vertical wind the wrong sign

- Class: wrong answer
- State: open
- Test: `tests/system/test_files_misread.py::test_a_direction_in_a_description_may_not_be_the_winds` (expected to fail)
- Found by: a developer and an independent tester, as the limits of clients-18

**How it showed.** On an axis of height, a wind that is positive upward is turned round if its `long_name` has "accumulated downward" or is "vertical velocity (z downward)". One that is "-1 x upward velocity" is taken to point upward. The job ends well.

**Cause.** A word such as "downward" is taken to name the wind. A method, an axis or a factor is told from that only by lists of words.

**Fix.** None yet. The rule was mended several times and then rewritten, and new cases broke others each time (clients-18). No list holds every wording. To read no `long_name` would turn round the sound files that have nothing else, and to refuse them all would refuse a plain "upward velocity". Give the wind the attribute `positive`. Its `long_name` is then not read.

**Cost.** None.
