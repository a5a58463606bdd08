# stray-tail: on a crowded cluster, particles are lost with no fault

- Class: other promise
- State: open
- Test: none. It was seen once in three runs on 1,027 real nodes, and not on one machine
- Found by: timing the tail of forty members

**How it showed.** All nodes had ended their steps after 16 s. Two homes then released 5,020 and 197 particles that no node had, and one of them 761 and 3 more, 2 to 3 s apart. The job took 23 s, for 17.5. Its sample was right.

**Cause.** Not known. No node logged a drop, and none was called slow or absent. The home that lost most was on the machine whose host took most time. Its losses were found only after the stepping had ended, and in three waves.

**Fix.** None yet. A count of broken links in the log would show whether letters were lost with a connection.
