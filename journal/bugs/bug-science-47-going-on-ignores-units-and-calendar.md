# science-47: going on ignores the earlier job's units, its `positive` and its calendar

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_a_keyword_does_not_go_on_in_other_units`, `tests/system/test_going_on.py::test_the_atmosphere_takes_up_only_kg`, `tests/system/test_going_on.py::test_depths_do_not_go_on_as_heights_nor_dates_in_another_calendar`, `tests/system/test_going_on.py::test_units_that_the_export_took_from_the_field_are_not_held_against_a_keyword`, `tests/system/test_going_on.py::test_a_keyword_goes_on_though_its_units_are_respelt`
- Found by: an independent tester of the clients

**How it showed.** A keyword in kg that was recorded in g grew a thousandfold with each job. A depth of 20 m went on as a height. A noleap job that ended on 21 January was said to end on the 9th, and went on in that day's winds.

**Cause.** Only the position's units were read. Seconds since 1970 were compared across calendars.

**Fix.** Each is refused. A compiled Python physics lists its keywords' units, under a key that may be absent. A Dataset with cftime's dates hands on its calendar.

**Cost.** Units other than of length, time and pressure must be spelt alike: "kilogram" is not "kg". Nothing is compared if either side has no units, nor if the recorded units are those of the field's variable of that name, nor for a C++ physics, whose `seed` gets bare numbers.

**Review.** An independent tester found that a physics was refused its own result. It recorded `temp` without units, and the export labelled that as the field's `temp`, in "Celsius" where the keyword said "degC". Such a label is no longer held against a keyword. Units with spaces around them, and "days since 2020", which xarray respells, go on again too. What is not compared is [science-49](bug-science-49-units-that-cannot-be-compared.md).
