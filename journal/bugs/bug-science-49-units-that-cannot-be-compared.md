# science-49: a starting value goes on in other units where they cannot be compared

**Closed in 0.9.0.** A particle is [seeded and recorded](../weights-and-carried-values.md#values-that-go-on), and the value compared, unless its units are declared. The rest is as of 0.8.0.

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_a_cpp_physics_does_not_go_on_in_other_units`
- Found by: an independent tester of the fixes

**How it showed.** A C++ physics that keeps kg and records g grows a thousandfold with each job. A Python keyword is as unguarded if either side has no units, or if the recorded ones are those of the field's variable of that name.

**Cause.** A C++ `seed` gets bare numbers, and says nothing of the units that it expects. An export does not say whether a column's units were recorded, or taken from the field.

**Fix.** [science-47](bug-science-47-going-on-ignores-units-and-calendar.md) compares what a Python keyword declares. To compare labels that may be the field's was tried, and refused a physics its own result. For C++, the units that it records do not help: they are the same in both jobs, whether or not its `seed` converts them.

**Cost.** Record what is to go on in the units in which it is taken up.
