# python-05: the vertical wind is left out

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_the_vertical_wind_is_found_in_any_file`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** With w in `data_0.nc`, and u and v in `data_1.nc`, particles kept their level. So too if w's entry had braces, or was a
URL.

**Cause.** Only one of the files whose names differ in digits was opened, only of the first member, and entries that Python's `glob` could
not expand were passed over.

**Fix.** Every file of every member is looked at, with braces and escapes as the program has them. If no vertical wind is found and an entry
could not be looked into, `wind` must be given. A vertical speed with another model's usual name, such as `wo` beside `u`, is found too.

**Cost.** Without `wind=`, each file is opened once more; not measured.

**A hole in that fix.** A wind's speed called `W` was taken for the vertical wind, and a vorticity called `OMEGA`, or any `W` without
levels, had the job refused. Another model's name now counts only with fitting units, three axes, and no description that says otherwise.
The script's fourth case passes by the refusal of files-05, and not by this fix. That refusal is right: nothing tells a spare alternative
from a lost day, member or `w.nc`. `{w,omega}*.nc` and `{uv,w}.nc` are traced with their w.

**Review.** An independent review tried braces, wildcards and classes in patterns, and variables that are only named like a vertical wind.
