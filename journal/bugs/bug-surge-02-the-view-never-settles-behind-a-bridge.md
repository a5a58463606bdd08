# surge-02: the view never settles behind a bridge

- Class: other promise
- State: open
- Test: `tests/bugs/surge-02-the-view-never-settles-behind-a-bridge.py`
- Found by: an independent test

**How it showed.** Nodes 5, 6 and 7 of eight were cut off but for the link from 7 to 2. All found a way round within two seconds. But node 5 was then absent for about 3 s in every 18, for as long as the cut lasted (P131, P50). It showed in five runs of five. 0.16.0 has it too, and showed it in two runs of three.

**Cause.** By reading: node 5's gatherer is on the other side. `Route::straighten` sends it back there 15 s after its last detour, without first finding a way. It is absent before it has found a working relay again.
