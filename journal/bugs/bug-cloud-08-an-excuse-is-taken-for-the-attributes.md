# cloud-08: an excuse is taken for the attributes of a step

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_is_not_absent.py::test_a_step_that_has_lost_a_document_is_not_passed_over`
- Found by: an independent test (cloud)

**How it showed.** `step/.zattrs` was lost, or answered by an excuse in JSON. Every snapshot was dated two hours early.

**Cause.** Coordinates are recognised by their headers, so one without a header was passed over.

**Fix.** An array whose header is unknown refuses the store, if the wind names it or it has a telling name. That covers lost documents, unnamed dimensions and unknown extensions. The group's own attributes are held against their consolidated copy too.

**Cost.** Such stores are newly refused, and so is one from which such an array was deleted without consolidating again.
