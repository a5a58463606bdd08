# python-61: a Dataset's attribute is not seen if its text is in an array

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_the_text_of_an_attribute_may_be_in_an_array`
- Found by: a developer, following a lead of an independent tester

**How it showed.** A vertical wind whose `standard_name` was `np.array(b"upward_air_velocity")` was not found, and particles kept their height. A `positive` that was an array of letters was passed over. Other arrays of bytes raised a `TypeError`.

**Cause.** Only plain `bytes` were made into text. h5py and other readers give arrays too.

**Fix.** An array or list of one text, or an array of single bytes, becomes that text. One of several becomes a list of texts.

**Cost.** Bits change for such Datasets.
