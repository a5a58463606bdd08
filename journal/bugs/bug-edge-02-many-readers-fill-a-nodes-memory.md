# edge-02: many readers fill a node's memory

- Class: other promise
- State: open
- Test: `tests/bugs/edge-02-many-readers-fill-a-nodes-memory.py`
- Found by: an independent test of 0.16.0

**How it showed.** 300 reads at once, over links of 200 Mbit/s, made a node keep 4 to 6 MiB of answers for each, far beyond its stated memory (P8, P55). Readers with the file from `share` stay within it.

**Cause.** From reading: `store::Server::swamped` looks only at the asker's own queue. `TcpNetwork` bounds the sum of the queues only for peers with the read-only key.

**Why it is open.** No fix has been tried.
