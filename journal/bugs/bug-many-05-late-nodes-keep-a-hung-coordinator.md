# many-05: a few late nodes keep a paused coordinator in office

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/overload_test.cpp`, `Overload.BusyMachinesDoNotKeepAPausedCoordinator`
- Found by: an independent test

**How it showed.** With nine of 48 nodes late by a quarter of a second, a paused coordinator led for 32 to 38 s.

**Cause.** A successor waited for five times the whole cluster's strain, though no other machine can delay the coordinator's writes to etcd.

**Fix.** The vigil carries the coordinator's own strain and how long its writes take. A successor adds the time of its own reads, and its own strain only on the same host. It now takes 2 s, and took 2.6 s on 1,027 nodes under load.
