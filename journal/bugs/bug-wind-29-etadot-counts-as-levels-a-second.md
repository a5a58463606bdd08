# wind-29: etadot counts as levels a second

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_etadot_is_a_rate_of_eta_and_not_of_level_numbers`
- Found by: an independent test (wind)

**How it showed.** On 60 numbered levels, vertical motion was 60 times too slow.

**Cause.** It was refused only on hybrid levels.

**Fix.** It is refused wherever z runs beyond 1.

**Cost.** Such jobs are refused.
