# wind-32: following a refusal's advice gives a wrong answer

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-32-a-refusals-advice-gives-a-wrong-answer.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** Two sound files are refused, and the line that the refusal offers makes the job run wrongly.
- `x` and `y` number the columns and rows, and lon(x) and lat(y) are the wind's coordinates. The advice is x = "degrees_east", y = "degrees_north",
  and the numbers are then taken for degrees, against `lon` and `lat`. Without the two counts the file is read rightly.
  (src/dataset/cf/roles.cpp, coordinate_of() passes over a bare count only for levels.)
- The calendar is spelled "gregorian_proleptic", and counts from the year 1. The advice is "standard", "noleap" or "360_day". None is right:
  "standard" shifts every date by two days. (src/dataset/cf/times.cpp, read_dates() leaves "proleptic_gregorian" out.)

Promises: P207 ("A refusal prints the line to add to the job"), P52, P93.
A case follows the advice only if the refusal gives it.

**Cause.** The functions named above.

**Fix.** None yet. The plan is to gather every sign for each decision, and refuse the file if they conflict.
