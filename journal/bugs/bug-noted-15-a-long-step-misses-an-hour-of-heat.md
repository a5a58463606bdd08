# noted-15: a long step misses an hour of heat

- Class: wrong answer
- State: open
- Test: `tests/bugs/noted-15-a-long-step-misses-an-hour-of-heat.py`
- Found by: a reading of the journal of 0.16.0

**How it showed.** The air was stable but for its first hour. With steps of 2 h a puff ended at a mean height of 370 m, for 960 m with steps of 1 h or 10 min (P372).

**Cause.** Heat flux and stress are read only in a step's middle. The same fault was fixed for rain alone.

**Why it is open.** No fix has been tried.
