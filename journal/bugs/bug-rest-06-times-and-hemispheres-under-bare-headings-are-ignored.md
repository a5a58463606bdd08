# rest-06: numeric times, or a lone column of S and N, are ignored under a heading that says nothing

- Class: wrong answer
- State: open
- Test: `tests/bugs/rest-06-times-and-hemispheres-under-bare-headings-are-ignored.py`, expected to fail
- Found by: an independent test (rest)

**How it showed.** A seed table's hours under the heading `h` are ignored, so all seeds start at once. A lone column of S and N under the heading `c` is
ignored too, so a seed at 3° S starts at 3° N. Under `hour` and `hemisphere`, both are refused.

Promises: P303, and job-file.md: "Other columns are ignored, unless they could change where or when a seed starts".

**Cause.** src/job/unused_columns.cpp needs the heading to agree, since sound tables have other numbers, and an `element` of S (fourth-03).

**Fix.** None yet. The plan is to refuse more of these, as far as sound tables allow.
