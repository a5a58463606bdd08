# vault-08: a drained node took a restore's copies

- Class: other promise
- State: fixed
- Test: `tests/unit/store/garbled_writes_test.cpp`, `DrainingStore.RefusesTheChunksOfARestore`
- Found by: an independent test

**How it showed.** A `restore` that had begun before the drain went on sending to that node.

**Cause.** The sender kept its first view, and the node refused nothing.

**Fix.** A draining node refuses confirmed chunks that it does not have.
