# cloud-05: a store that is replaced during submit gives old times with new winds

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_is_not_absent.py::test_a_store_that_is_replaced_as_it_is_described`
- Found by: an independent test (cloud)

**How it showed.** A link to the latest forecast moved on after its times were read, and before its chunks were pinned.

**Cause.** No pin covers coordinates, and `Buffered` kept blocks by path alone.

**Fix.** Once the winds are pinned, every object that was read of the store is looked up again. Blocks are kept by path, size and stamp.

**Cost.** One more look-up for each document and chunk of coordinates.
