# edge-06: a `delete` that worked exits 2

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/overload_test.cpp`, `Overload.ADeleteThatIsOvertakenByItsRepeatSucceeds`
- Found by: an independent test

**How it showed.** Up to 23% of a burst of deletions ended with "there is no job".

**Cause.** A repeat overtook the first request, which then found the job gone.

**Fix.** Once a repeat has been sent, an error in answer to the first request is ignored.
