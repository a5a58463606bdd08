# reader-05: after CDO, ICON's w is half a level off

- Class: wrong answer
- State: open
- Test: `tests/bugs/reader-05-icons-w-is-half-a-level-off-after-cdo.py`, expected to fail
- Found by: an independent test (reader)

**How it showed.** ICON's u, v, w and z_mc are cut by `cdo sellevel,4/12`, which begins the full and the half levels at the same index and skips none, as
docs/on-trust.md advises. Without `height_bnds`, which xarray's ds[["u", "v", "w", "z_mc"]] drops, CDO merges the two axes. w, which ICON
has on half levels, is then taken to lie on the full ones, half a layer lower. The same cut with z_ifc, or with the bounds, is refused.

Promises: P93, P187, P103 ("Levels in doubt are refused").

**Cause.** src/dataset/heights.cpp, is_on_faces(), takes a shared dimension for proof that w was moved to the middles, also in a file whose
`history` says that CDO selected its levels.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
