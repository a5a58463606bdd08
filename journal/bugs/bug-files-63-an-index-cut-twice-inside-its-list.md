# files-63: an index page that is cut twice inside its list passes for whole

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_an_index_that_is_cut_short_may_come_with_a_length`
- Found by: an independent review of the documents against the list of promises

**How it showed.** A page broke off between two entries, at the same place each time, and a proxy gave it a length. The later files were left out, with exit 0.

**Cause.** Since clients-21 any list could stay open if the page had a length.

**Fix.** A page with neither `</html>` nor `</body>` is cut if it leaves a `<pre>` or a `<table>` open, or a `<ul>` in a page that has `<html>` or `<body>`. HTML does not let those ends be left out. A page with no list, or with a bare `<ul>`, has the bytes of a sound one, and stays with clients-24.

**Cost.** A whole page that is so sloppy is refused, since it cannot be told from a cut one. Name its files in braces.
