# files-27: braces that name other spellings or other variables are refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_absence.py::test_other_spellings_and_other_variables_are_not_taken_for_members`
- Found by: a developer, trying to break the fix of files-05

**How it showed.** `w.{nc,nc4}` and `{u,v,w,omega,t,q}.nc` were refused if the wind had a member's number, and `{omega,u,v,w}/{0,1,2,3}.nc` always.

**Cause.** Any missing names might have been the wind's, if there were as many as it has files at a time.

**Fix.** A name that differs from a file's only in the format's ending is not missing. Where the names of `u` and `v` differ in one word, two missing names must differ in just that.

**Cost.** None.
