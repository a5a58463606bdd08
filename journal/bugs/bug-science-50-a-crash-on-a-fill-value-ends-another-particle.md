# science-50: a step that crashes on a fill value ends another particle too

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_turns.py::test_a_batch_ends_as_in_the_reference[a-crash-on-a-fill-value]`
- Found by: an independent review

**How it showed.** A one-particle C++ `step` read a fill value, and then crashed, looped or kept the NaN in a cache. On a cluster and with `reference --fast`, a sound particle sometimes ended as `missing_data` as well. `reference` was right.

**Cause.** 0.9.0 widened batches from 32 lanes to 64. The owner of a lost worker still masked the lane with 31, and so ended the particle that was 32 lanes lower. The tests of this had at most 20 particles.

**Fix.** The mask comes from `batch_size_max`.

**Old results.** Only 0.9.0's are suspect, and only if some particles ended as `missing_data`.
