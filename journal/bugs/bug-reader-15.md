# reader-15: a step beside the wet end of a tripolar fold leaps across the ocean

- Class: wrong answer
- State: open
- Test: `tests/bugs/reader-15-a-step-beside-a-folds-end-leaps-across-the-ocean.py`, expected to fail
- Found by: an independent test (reader)

**How it showed.** A NEMO-like tripolar C-grid has water at the ends of its fold, where its cells shrink to a point. The sea turns as a solid body, at under
2 m/s. In one step of an hour, at most 7 km, some particles near there leap hundreds or thousands of km, and the job ends without a word.
Real ORCA grids have land there, as the control does.

Promises: P104, P326 ("however long the step"). Refusing such a mesh would do.

**Cause.** src/field/grids/c_step.cpp, Step::in_index_space(). A stage that lands where a cell's area tends to 0 gets a slope of very many cells,
and that is carried into cells that are far larger. Step::take() distrusts index space only near a geographic pole.

**Fix.** None yet. The plan is to distrust index space wherever cells shrink to a point.
