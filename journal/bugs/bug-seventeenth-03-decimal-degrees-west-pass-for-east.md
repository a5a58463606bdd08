# seventeenth-03: decimal degrees west pass for east

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_units_may_be_spelt_as_pint_does`; `tests/bugs/seventeenth-03-decimal-degrees-west-pass-for-east.py`
- Found by: an independent test (seventeenth)

**How it showed.** An array of longitudes had the units `decimal degrees west`, `degrees west longitude`, `degrees (west)` or `deg. W`, or `degrees_west` with a space after it. Its seed at 20 started at 20 degrees east. South passes for north likewise. Plain `degrees_west` is refused since [porter-06](bug-porter-06-kelvins-are-taken-for-degrees-celsius.md), and before that all of them passed.

**Cause.** `sense_of()` (src/job/unit_spellings.cpp) matches the whole text, untrimmed. `check_units_of_one()` takes any other text with "deg" in it for plain degrees.

**Fix.** Spaces, stops, brackets and words that say no more (`decimal`, `arc`, `longitude`, `latitude`, `of Greenwich`, `of the equator`) are dropped before the match.

**Cost.** Other words still make it plain degrees. Seeking "west" anywhere would refuse the sound `degrees (west negative)`.
