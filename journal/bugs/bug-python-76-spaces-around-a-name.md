# python-76: a column of seeds with spaces around its name is ignored

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_column_with_spaces_around_its_name_is_not_ignored`
- Found by: an independent tester of the clients

**How it showed.** pandas reads the header `lon,lat,z, time` as a column " time". All seeds were then released at the start.

**Cause.** Columns of unknown names are passed over.

**Fix.** A column or an index is refused if, but for such spaces, it has the name of a place, the time or a keyword.

**Cost.** None that is known.

**Review.** An independent tester found the same with a byte order mark before the name, as from a file of Excel. Another found it with the `# ` that `np.savetxt` puts before a header. Those are refused too, and so are quotes. It is a list of marks.
