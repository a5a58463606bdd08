# porter-02: a second `return` in a Python record makes receptors parts

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_footprint_classes.py`, `test_a_receptor_may_be_recorded_on_several_paths`
- Found by: an independent test (porter)

**How it showed.** A Python physics recorded its receptor as `p.id // 25`, or as `int(p.site)` of a keyword that only `seed` sets. Its `record` had one `return` for particles in the surface layer, and one for the others. Each of the four footprints was a quarter of the right one, against P66, and nothing was asked. With one `return`, or `class_is = "receptor"`, they are right.

**Cause.** `varying_columns()` (python/tidewright/language/constancy.py) calls a column varying if the way to its `return` varies, though both ways give the same expression. `kind_of_steady_classes()` (src/export/footprint.cpp) takes that for proof, and says `part` although no record changes.

**Fix.** A value that is the same formula of the id and of steady keywords on every path does not vary. No compiler can see every such equality, as of `n // 2` and `n >> 1`. So a column that seems to vary, but also depends on the id or on a steady keyword, is marked "perhaps". If no record changes it, the export asks for `class_is`.

A variable of nested branches was also thought to be set on every path when an inner branch left it alone. That is mended, since both this and going on rely on it.

**Cost.** Parts that depend on such a keyword, as `p.x < p.edge` does, need `class_is` if no record shows a change.
