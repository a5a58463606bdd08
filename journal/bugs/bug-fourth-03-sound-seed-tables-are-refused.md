# fourth-03: some sound seed tables are refused for their headings

- Class: other promise
- State: open
- Test: `tests/bugs/fourth-03-sound-seed-tables-are-refused.py`, expected to fail
- Found by: an independent test (fourth)

**How it showed.** Sound tables of seeds, which 0.11.0 traces rightly, are refused. An amount of `emission` is "named like the time". A
`season` of W or an `element` of S is a hemisphere, and `settling_time` beside dates is their time of day, even when the job
names every column. pandas copies a frame's attrs to each column, so its "units" are taken for those of lon or z.

Promises: P291, P303, and docs/job-file.md: "Other columns are ignored, unless they could change where or when a seed starts".

**Cause.** src/job/headings.cpp, names_a_time() and seconds_divided(); src/job/unused_columns.cpp, note_hemisphere() and finish();
python/tidewright/seeds.py, attributes_of(). A regression.

**Fix.** None yet. The plan is to narrow the headings that count as times or hemispheres, and name the remedy.
