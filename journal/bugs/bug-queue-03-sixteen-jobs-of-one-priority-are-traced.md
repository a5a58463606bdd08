# queue-03: sixteen jobs of one priority are traced

- Class: other promise
- State: fixed
- Test: `tests/unit/control/places_test.cpp`, `Places.JobsWhoseInputIsBackKeepToEightAndPushOutNoLowerOne`
- Found by: an independent test

**How it showed.** Eight jobs paused for their input, and eight more took their places. With the input back, all sixteen ran, and pushed out those of lower priorities (P225).

**Cause.** A job under way was held only to the bound of sixteen.

**Fix.** It is held to both bounds, and the earliest jobs keep the places. To queue the paused ones instead could let short outages swap two sets of jobs for ever, with no leg stored.

**Cost.** A job that goes back to the queue loses its legs in hand, each time that an earlier job's input comes back.

**A test was replaced.** `Turns.AJobThatHasBegunIsNotStoppedWhenEarlierOnesResume` demanded nine running jobs of one priority, against P225. `Turns.ALaterJobGivesBackItsPlaceOnlyWhenEightEarlierOnesHaveResumed` stands in its place.
