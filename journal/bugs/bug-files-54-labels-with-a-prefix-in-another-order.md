# files-54: members are paired by their place though their labels show another order

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_misread.py::test_members_whose_labels_cannot_be_matched_are_not_paired_by_their_places`
- Found by: a developer, going through clients-26 again

**How it showed.** Members were traced with another's `v`, whose file labelled them "v cold" and "v warm", beside "warm" and "cold". This was a part of clients-26.

**Cause.** Labels that match none before them count by their place, since they may name the variable or the date too.

**Fix.** Such labels are compared without the beginning and the end that all of a variable's share. If they are then the same as another's, in another order, the field is refused. Nothing is paired by parts of labels.

**Cost.** None for files whose members are in one order.

**Review.** An independent tester found that "ctrl_warm_v" and "ctrl_v" passed beside "ctrl" and "ctrl_warm", since their shared beginning took the "_" of their shared end. Labels are now also compared with the end taken off first (`test_a_label_may_be_the_beginning_of_the_others`).
