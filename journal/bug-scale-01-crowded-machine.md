# scale-01: with many nodes to a core, coordinators depose each other and the job all but stops

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/crowd_test.cpp::SlowsAJobDownButMovesNeitherTheLeadNorHomes`

**How it showed.** 400 nodes on 4 cores had stored 0.15% of the jet after 143 s, with four changes of coordinator and 1,205 living nodes called absent.

**Cause.** Every process gets the same share of a crowded core, so etcd and the coordinator stalled for seconds. The allowance for lateness had no memory and a bound of 10 s, and each coordinator began with none.
Each false verdict moved homes and gatherers, which cost handshakes and legs, and made the next more likely.

**Fix.** Every node keeps a [strain](../docs/control.md#a-crowded-machine), from its own lateness, which grows with each verdict and fades slowly. It lengthens timeouts and the beat, and a new coordinator inherits it.
Late nodes also rest between tasks and send fewer frames. The median node's strain was tried first, and faded while the crowd lasted: the system wakes idle processes first. So the cluster takes that of its latest sixteenth.
A lower priority for stepping was not tried: the same threads run the event loop.
In one run, 1,000 nodes on 12 cores then traced the jet in 568 s, with one change of coordinator and no living node called absent. Twelve nodes take 31 s.

**Cost.** Nothing changes while alarms ring under 120 ms late. Under strain, and for a minute or two after it, a silent node or coordinator is noticed later, by up to minutes. Pulses and reports have a new field.
