# wind-28: omega's comment "positive upward" is ignored

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-28-omega-said-to-be-positive-upward.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** A rate of pressure whose `comment` or `description` says "positive upward" is traced as positive downward. The same words in its long_name are refused,
and for a speed all three attributes are heard.

Promises: P320, P93. (docs/ocean.md: "If the files contradict themselves ... you are asked for the key".)

**Cause.** src/dataset/cf/direction.cpp, of_rate_of_pressure() reads only `positive` and long_name, and does not use Statements.

**Fix.** None yet. The plan is to gather every sign for each decision, and refuse the file if they conflict.
