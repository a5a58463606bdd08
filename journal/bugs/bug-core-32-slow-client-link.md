# core-32: a large request or answer never gets through a slow link

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/reading_test.cpp`, `Asking.ALargeRequestGetsThroughASlowLink` and `Asking.ALargeAnswerGetsThroughASlowLink`
- Found by: a developer, following a lead of an independent tester of the clients

**How it showed.** Over 200 kbit/s, `submit` with 20,000 seeds said after 5 s that no node answers. It now takes 33 s. In the simulator a request that took 20 s was sent 8 times, and an answer 39 times, and both were given up.

**Cause.** The client asked again every 1.5 s, and gave up after 5 or 12 s, whatever was on the link.

**Fix.** While part of a frame keeps arriving, the client neither asks again nor counts the time. Behind a request of 32 KiB or more it sends a small one, and repeats the large one only when that is answered or the connection breaks, at growing intervals. The wait is not counted, up to a second for each 8 KiB.

**Cost.** A coordinator that takes a large request and then says nothing, and has no successor, is waited for that much longer: a minute for a piece of seeds, and 13 for the largest definition.

**Review.** An independent tester found that this fix let one holder on a slow link hold up a read: any frame that was arriving kept the next question from being sent, even slices that had been had elsewhere.
Only a frame counts now that comes from a node which has been asked, and which began after that (`Asking.ALargeFrameFromAnotherNodeHoldsUpNoQuestion`).

**Review.** A second tester found a cost: if only the coordinator is slow, the client now waits for its answer, where another node would have been quicker. At 60 kB/s and with a definition of 0.9 MB, a `read` took 16 s and not 5.
