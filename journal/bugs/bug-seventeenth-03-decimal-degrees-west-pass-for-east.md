# seventeenth-03: decimal degrees west pass for east

- Class: wrong answer
- State: open
- Test: `tests/bugs/seventeenth-03-decimal-degrees-west-pass-for-east.py`
- Found by: an independent test (seventeenth)

**How it showed.** An array of longitudes had the units `decimal degrees west`, `degrees west longitude`, `degrees (west)` or `deg. W`, or `degrees_west` with a space after it. Its seed at 20 started at 20 degrees east. South passes for north likewise. Plain `degrees_west` is refused since [porter-06](bug-porter-06-kelvins-are-taken-for-degrees-celsius.md), and before that all of them passed.

**Cause.** `sense_of()` (src/job/unit_spellings.cpp) matches the whole text, untrimmed. `check_units_of_one()` takes any other text with "deg" in it for plain degrees.
