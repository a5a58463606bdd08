# books-05: CAM's means are late once the attribute `source` is lost

- Class: wrong answer
- State: open
- Test: `tests/bugs/books-05-cams-means-are-late-without-source.py`
- Found by: a trial of a lead from an independent test

**How it showed.** CAM's daily means, without the file's global attributes, were traced half a day late. A particle ended 86 km off after a day, and nothing was said, against P93. `cell_methods` and `time_bnds` still showed that each label was the end of its mean.

**Cause.** Only `source` marks a file as CAM's (src/dataset/cf/producers.cpp). Other producers' means are dated by their labels.

**Why it is open.** No fix was tried. The file cannot be told from another producer's mean that is labelled by its end, so a fix must move or refuse all of those, and their results would change.
