# wind-08: WRF winds that were already turned are turned again

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-08-turned-wrf-winds-are-turned-again.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** A user turns WRF's U10 and V10 to east and north and saves them under their own names, described as "earth rotated" (as wrf-python does)
or as "eastward wind". They are silently turned a second time, here by 17°.

Promises: P93, P104, P320. (docs/wind-files.md: if metadata and producer conflict, the job is refused.)

**Cause.** src/dataset/cf/direction.cpp, of_horizontal(): only a standard_name can contradict a producer's convention.
A vertical wind's long_name, description and comment are all heard, and a horizontal wind's never.

**Fix.** None yet. The plan is to gather every sign for each decision, and refuse the file if they conflict.
