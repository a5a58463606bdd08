# python-71: named columns of seeds are taken by their places

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_named_columns_go_by_name_whatever_holds_them`, `tests/system/test_trace_arguments.py::test_only_columns_without_names_go_by_their_places`
- Found by: an independent tester of the clients

**How it showed.** With a polars DataFrame of `lat` and `lon`, in that order, the two were exchanged. A third column, such as `mass`, became z. So too with a pyarrow Table, named tuples, a pandas frame with two levels of columns, and a DataArray with labels.

**Cause.** Names were seen only through `keys()`, and only if those were texts. All else was made an array.

**Fix.** Names are taken from any of these, and from rows that have keys. Columns that are merely numbered, such as `column_0`, still go by their places. A table whose rows are named `lon` and `lat` is refused, and so are rows whose names differ.

**Cost.** Such tables with unknown names, such as `east` and `north`, or `height` for z, are now refused as pandas' always were. They cannot be told from those in another order.

**Review.** An independent tester tried some fifty forms of seeds, and found that a polars Series of structs still went by place. It is now refused, and `test_a_column_of_structs_is_not_taken_by_place` shows it.
