# fourth-03: some sound seed tables are refused for their headings

- Class: other promise
- State: fixed
- Test: `tests/system/test_seed_meanings.py`
- Found by: an independent test (fourth)

**How it showed.** Sound tables of seeds, which 0.11.0 traces rightly, are refused. An amount of `emission` is "named like the time". A
`season` of W or an `element` of S is a hemisphere, and `settling_time` beside dates is their time of day, even when the job
names every column. pandas copies a frame's attrs to each column, so its "units" are taken for those of lon or z.

Promises: P291, P303, and docs/job-file.md: "Other columns are ignored, unless they could change where or when a seed starts".

**Cause.** src/job/headings.cpp, names_a_time() and seconds_divided(); src/job/unused_columns.cpp, note_hemisphere() and finish();
python/tidewright/seeds.py, attributes_of(). A regression.

**Fix.** `emission` and `valid` alone are no times, nor are rates such as `eggs/day` and `co2_t_yr`. A lone W or S is a hemisphere only if its heading agrees, or the other axis has such a column too. `columns.time` overrules a vague heading beside dates, and the refusal says so.
A column that a C++ physics asks for by name counts as used, and refusals of the others name `particles.values`. A frame's `units` may be by column; one for the whole frame counts only where it measures the same thing.

Two more refusals of sound input went with these: units as pint spells them, such as `meter ** 2 / second`, and a blank `depth` on a single level.

**Cost.** A single column of S and N under a heading that says nothing of sides is ignored, as in 0.11.0.
