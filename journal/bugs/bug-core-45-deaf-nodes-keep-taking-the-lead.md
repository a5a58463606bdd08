# core-45: slow jobs never end if half of the nodes are deaf for good

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/headway_test.cpp`, `Headway.ALongLegEndsThoughHalfOfTheNodesAreLeftOutForGood`
- Found by: the simulator, in seed 3000072000072

**How it showed.** Two of four nodes heard no other node, but reached etcd. One of them took the lead every half minute. A job whose steps took half a second had not ended after 100 minutes. Nothing was lost or wrong.

**Cause.** Half of the nodes are no majority, so the deaf ones kept trying whether they reached more. The others heard such a coordinator, and took up its view, in which they were absent. Their particles then started again, and no leg was short enough to fit between two turns.

**Fix.** After its third turn, a node doubles its wait each time that it takes the lead from a side that can run jobs and is not known to be smaller. It forgets the count once it is in a majority. The seed now ends after 28 changes of coordinator, where it had 460.

**Cost.** If no side has had a majority for long, one that then gains it out of the coordinator's hearing may wait about as long again for the lead. Jobs run on the coordinator's side meanwhile.

**Review.** An independent tester split a real cluster in halves for five minutes, and every job ended. That tester also judged the story to be as strict as the test of the seed, which it replaces. If half of the nodes are gone for good, a node never forgets its count.
