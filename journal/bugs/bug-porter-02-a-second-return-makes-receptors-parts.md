# porter-02: a second `return` in a Python record makes receptors parts

- Class: wrong answer
- State: open
- Test: `tests/bugs/porter-02-a-second-return-makes-receptors-parts.py`
- Found by: an independent test (porter)

**How it showed.** A Python physics recorded its receptor as `p.id // 25`, or as `int(p.site)` of a keyword that only `seed` sets. Its `record` had one `return` for particles in the surface layer, and one for the others. Each of the four footprints was a quarter of the right one, against P66, and nothing was asked. With one `return`, or `class_is = "receptor"`, they are right.

**Cause.** `varying_columns()` (python/tidewright/language/constancy.py) calls a column varying if the way to its `return` varies, though both ways give the same expression. `kind_of_steady_classes()` (src/export/footprint.cpp) takes that for proof, and says `part` although no record changes.
