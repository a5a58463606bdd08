# user-10: sound seed times are refused

- Class: other promise
- State: open
- Test: `tests/bugs/user-10-sound-seed-times-are-refused-in-python.py`, expected to fail
- Found by: an independent test (user)

**How it showed.** docs/python.md: "The default start is the first seed's time". Sound seeds are refused, and the user is told to change or remove one.
- Back trajectories to an `end`, the documented way to go backward, start at the earliest arrival and not the latest.
- Times that are text, as `pd.read_csv` leaves them, are ordered as text: 9:00 comes after 12:00.
- Times such as 02.01.2020, which seed files may have, give "start: must be a date", though no start was given.

Promises: P70, P52.

**Cause.** python/tidewright/tracing.py, trace(), takes min() or max() of the unparsed column, and goes backward only for a negative step or runtime.

**Fix.** None yet. The plan is to mend the function that the cause names.
