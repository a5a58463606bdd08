# sixth-01: an unused column of seeds makes land and sea receptors

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_footprint_classes.py`, `test_land_in_cpp_is_a_part_though_its_records_are_those_of_a_receptor`
- Found by: an independent test (sixth)

**How it showed.** A C++ physics worked out `land` from the position. The footprints of sea and land were 1 and 1 of the whole, not 0.9 and 0.1, if the seeds had any further column, or if of two releases the one at sea came first. 0.11.0 was right.

**Cause.** The fix of fourth-01 took steady classes in C++ for receptors whenever they might have come from the seeds or the releases' numbers. Records cannot tell where a value comes from.

**Fix.** At submission the first particle is seeded and recorded twice: as it is, and with other whole numbers from the seeds' columns, or with the first two releases swapped. A class that ignores the values, or moves with the release's place, is stored with `class_is = "part"`. Where no such trial was made, the export asks.
Always asking would have refused sound jobs, and going by the column's name would have brought back paths-01. If the trial itself fails, the records still decide.

**Cost.** Two more short workers at the submission of a backward C++ job with classes. Footprints made from records, or of jobs stored before 0.12.0, need `--class-is` if their classes look like receptors but do not bear the name of a starting value.
