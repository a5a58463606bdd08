# wind-29: `etadot` is taken for levels a second

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-29-etadot-taken-for-levels-a-second.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** With levels = "as labelled", which the refusal of model levels offers, z is the level's number, and ECMWF's `etadot` is accepted as the third wind.
It is a rate of eta, which runs from 0 to 1, and is taken for levels a second. With 60 levels, vertical motion is 60 times too slow.

Promises: P93, P103. (docs/levels.md: "The third wind is omega, not etadot".)

**Cause.** src/dataset/describe.cpp, describe_variables() refuses etadot only `if (firsts_[0]->hybrid)`.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
