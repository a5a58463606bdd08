# query-13: scan and export refuse a mask of members

- Class: other promise
- State: fixed
- Test: `tests/system/test_typed_selections.py`, `test_masks_and_repeats_select_alike_in_every_method`
- Found by: an independent test (query)

**How it showed.** Only `dataset` took it. 30,000 members raised `OSError`.

**Cause.** Python had two readers of the argument, and spelt all members out in one word.

**Fix.** All use one reader of masks. Runs are passed as ranges, and long lists in several words.

**Cost.** A mask or list of members costs one more small request.
