# files-01: a job is traced through another job's slabs, upside down

- Class: wrong answer
- State: fixed
- Test: `tests/unit/supply/sharing_test.cpp::Sharing.RandomReadingsOfOneFileDoNotMix`
- Found by: the independent review of the reading of winds in 0.4.0

**How it showed.** Two jobs ran together on a file whose y descends, one as a map and one with `projection = "ignore"`. The second was `done` with mirrored winds. Same cause: core-01.

**Cause.** A slab's strides depend on which axes are reversed, and its identity left that out.

**Fix.** The identity covers the three directions. The test draws readings of one file at random (directions, units, records, variables), and holds each to a formula.

**Cost.** None.
