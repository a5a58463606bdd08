# wind-40: new checks refuse input that 0.11.0 read rightly

- Class: other promise
- State: fixed
- Test: `tests/system/test_sound_input.py` (`irregular`, `calendar-in-words`, `grib-*-255`, `turned-to-east`), `test_credentials_stay.py`, `tests/differential`
- Found by: an independent test, and the differential test

**How it showed.** Refused were: 8 of 24 random uneven grids; URLs with a long `?md5=`, `?hash=` or `?run=`; any bucket, if `~/.aws` was a dangling link;
an eastward wind "rotated from grid-relative"; a file's `calendar = "Gregorian calendar"`; and GRIB with 255 for its dating, its grid's source or its derivation.

**Cause.** Each check was written from the input that it should refuse.

**Fix.**

- A jump counts only if four cells on each side are smooth, or four in five of the axis's other neighbours are.
- A hash in a URL is a signature only if the link expires.
- A dangling link for the usual folder of settings is no folder, as for the clouds' own tools. It is still an error if it leads into an empty folder, as to a mount point, or if this process has read settings there.
- "Rotated from" says what a wind no longer is. A calendar's name may have spaces, "days" and "calendar". GRIB's 255 says nothing.

CMIP's `wmo` and a C-grid with u on the poles were suspected too, but both versions read them alike, and they joined the corpus.
`wmo` is a transport of mass, and `describe` now says that it is left out. The C-grid ends at its outermost corners, as documented, and a particle beyond them has left the domain.

**Cost.** A spread whose GRIB code is 255 passes for a mean. A bucket's own profile is unseen by a new process if its folder's link dangles as above.
