# queue-04: a job that was set aside keeps a stale reason

- Class: other promise
- State: fixed
- Test: `tests/unit/control/places_test.cpp`, `Places.OneThatWasSetAsideAndFindsNoPlaceIsQueued`
- Found by: an independent test

**How it showed.** Nine jobs paused for their wind. With the wind back, the ninth still said that it could not be read, until one of the others had ended.

**Cause.** Only a trial cleared the reason, and a trial needs a free place.

**Fix.** An open job whose trial is due, and which finds every place taken by jobs that move, is `queued`. A repair keeps its reason, since that also times when it counts as beyond repair.

**Cost.** If its input is still away, that shows again only at its next trial. A reason may be stale until a trial is due, after 15 s.
