# ledger-02: a late copy of `drain --undo` ended a later drain

- Class: lost data
- State: fixed
- Test: `tests/unit/control/late_words_test.cpp`, `LateWords.ACopyOfAnEarlierUndoEndsNoDrain`
- Found by: an independent test (ledger)

**How it showed.** A relay woke with an old request, and nodes that had been called safe to stop took copies again.

**Cause.** Every copy of a request to change a service was obeyed, whenever it came.

**Fix.** The client first learns the nodes' serial, and its request holds only until that rises. This covers `drain`, `--undo` and `forget`.

**Cost.** One more round trip for each, and a new answer in the protocol.
