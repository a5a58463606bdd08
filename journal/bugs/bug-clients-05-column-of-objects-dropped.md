# clients-05: a column of seeds that holds its numbers as objects is dropped

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_column_of_objects_gives_starting_values_to_a_physics_in_a_file`
- Found by: an independent tester of the clients

**How it showed.** With a transposed DataFrame and a physics in a file, `Cluster.submit` and `tw.reference` gave every particle the default
mass. `tw.trace` used the column.

**Cause.** Such a physics is offered the columns that hold numbers, and those were told by their dtype.

**Fix.** A column of objects or text is offered if it converts to numbers. For any other, a Python physics is asked whether it has that
keyword, and then the column is refused. A C++ physics cannot be asked: `particles.values` names what it takes.

**Cost.** A physics' Python file is run once more if the seeds have a column of text.
