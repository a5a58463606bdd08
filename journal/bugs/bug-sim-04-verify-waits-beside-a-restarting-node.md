# sim-04: `verify` does not pass soon beside a holder that keeps restarting

- Class: other promise
- State: open
- Test: `system/test_stalling_seeds.py`, expected to fail
- Found by: the simulator, seeds 6000000000711 and 6000000000956

**How it showed.** The job was done and read whole, but `verify` did not pass within three minutes. It has not been tried on real processes.

**Cause.** By reading. In the first seed a holder never finishes checking its disk, and answers `Busy` in each life, which `Verifier` bears for five minutes. In the second, six nodes of eight live for 0.1 s at a time: long enough for their copies to count, but not to be reread.

**Fix.** None yet. A first guess, that the holder's seeds were never copied, did not mend the seed. The client does not know which nodes are [restless](../restless-nodes.md).
