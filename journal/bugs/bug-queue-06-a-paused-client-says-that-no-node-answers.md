# queue-06: a paused client says that no node answers

- Class: other promise
- State: fixed
- Test: `tests/system/test_paused_client.py`
- Found by: reading, after an independent test

**How it showed.** `wait` once said "no node answers" with one node of three paused. That did not repeat in 360 tries. It does say so if the client itself stands still for five seconds before its first answer. Whether that was the case is not known.

**Cause.** The client timed the cluster's silence by the clock, its own pauses included.

**Fix.** A turn of its loop that is over a second late is not counted, up to sixteen times for a question.

**Cost.** A starved client takes longer to give up.
