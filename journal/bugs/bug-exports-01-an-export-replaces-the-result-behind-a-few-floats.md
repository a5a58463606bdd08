# exports-01: an export replaces the result behind a few seeds that are 32-bit floats

- Class: lost data
- State: fixed
- Test: `tests/system/test_inputs_kept.py`
- Found by: an independent test (seventeenth)

**How it showed.** Five particles went on from an earlier result's ends, as bare 32-bit floats among a thousand new seeds. The job's export replaced that result, against P63. With exact ends it is refused.

**Cause.** `Lot` (src/export/starts_among_records.cpp) trusts a single match only if it has every digit of a double.

**Fixed in 0.14.0.** An output [replaces nothing on a guess](../outputs-and-inputs.md).
