# fourteenth-07: altitudes counted from the top are refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_faint_signs.py::test_a_plain_comment_makes_heights_altitudes`
- Found by: an independent test (fourteenth)

**How it showed.** A `height` with the comment "counted from the top, in metres above sea level", or "height of each layer's top above sea level", was refused over hills. The first remedy in the message would give a wrong answer. Before the fix of intake-03 it was traced rightly.

Promises: P93, P103.

**Cause.** `places_something_else()` in src/dataset/cf/datum.cpp takes any "top" before the sea for the model's, but for five phrases (eleventh-04).

**Fix.** `places_something_else()` is gone. Three versions of it listed the words that may make a comment speak of something else, and each missed some. Now a sentence makes a `height` an altitude only if all its words are among those with which levels tell their datum and order. Any other mention of the sea leaves the datum in doubt, as in [fourteenth-02](bug-fourteenth-02-a-stations-elevation-makes-heights-altitudes.md).

**Cost.** Altitudes with the standard name `height` and a wordier comment, such as "from 10 to 4000 m above sea level", are refused over hills. The message gives the line to add, `z_above = "sea"`.
