# surge-03: nodes are slow to find a mended bridge

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/overload_test.cpp`, `Overload.NodesSoonFindAMendedBridge`
- Found by: an independent test

**How it showed.** Up to four of eight nodes were cut off for 6 or 14 s, and then one or two links were mended. In 7 of 15 such trials some were still absent after 30 s (P131, P217). 0.16.0 does not have this: it had all back within 3 s in 17 trials of 17. The script's case took over 10 s in three runs of four, and 0.16.0 at most 3.3 s. A partition that heals wholly is rejoined within a second or two.

**Cause.** By reading: three back-offs multiply. `between_reroutes` grows to 8 s, and each new relay is drawn at random, also from the side that cannot be reached. All searches of a node share one budget, which falls to one in 5 s. And `Overlay::forward` passes on no search for a peer that the bridge itself has lost. Hearing from a lost peer again resets none of these but that peer's own timer.

**Fix.** The longest waits between searches and between relays now grow with the cluster, so a small one is quick. The script's nodes were back in 1.1 s. In a large cluster it may still take a minute.
