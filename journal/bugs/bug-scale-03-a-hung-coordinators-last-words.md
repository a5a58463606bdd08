# scale-03: a coordinator that hangs in a crowd is borne long after the crowd has gone

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/crowd_test.cpp::IsNotKeptUpByTheLastWordsOfACoordinatorThatHangs`
- Found by: a developer, attacking the fix of scale-01

**How it showed.** On 64 simulated nodes the coordinator froze, and the crowd dispersed at once. It was replaced only after 152 s. At the
greatest strain that would be over twenty minutes.

**Cause.** Nodes kept the strain of the last pulse that they had heard, and only a coordinator could tell them a lower one.

**Fix.** That strain now halves for every 80 s without an answer, and the same case takes 82 s. It fades four times more slowly than a
node's own, since an idle node may not feel a crowd that starves the coordinator.

**Cost.** A coordinator that a crowd keeps from both the nodes and etcd for minutes is replaced sooner. While nodes feel the crowd
themselves, they wait as long as before: they cannot tell a coordinator that hangs from one that starves.
