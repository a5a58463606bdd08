# A keyword has its declared type between steps

**The problem.** A Python keyword kept whatever type its last step left: an int on one path, a float on another, or one of numpy's truths. Hidden keywords carried that from step to step. A record holds only a double, so a job that went on from records could not know it.
It shows: `-0` is 0 and `-0.0` is not, and numpy's truths add as `or`. Four fixes guessed the type from the program's constants, or refused where `atan2` could see a sign. left-07, physics-01 and rest-04 stayed open, since a division by that zero shows the sign too, and sound steps divide all the time.

| Option | Verdict |
|---|---|
| Record the hidden types as a column | No. Exports would grow a variable that means nothing to anybody, and dropping it brings the bug back. |
| Refuse to go on with any keyword of mixed type | No. `p.wet = max(0, x)` is ordinary. |
| **Between steps a keyword is only its number** | Two legs equal one run by construction. |

Declared as a float, it is a float. Declared as an int, it is one while it is whole. A declared bool is one while it is 0 or 1, and then an int. `keyword_types.py` has the rule twice, side by side: for Python itself, and compiled. Conditions share it.

## Beyond 2^53

A first trial made every whole number an int. But every float beyond 2^53 is whole, so `@tw.physics(n=0)` holding 6e23 molecules became an int with lost digits, and `p.n - p.m` failed the job. Such a float now stays a float.
That leaves an int beyond 2^53 in a keyword that is also given floats. It would be rounded in silence, so storing it fails the job. Plain Python does not know whether a keyword is ever given a float, so it refuses to go on with any declared int of that size.

## What changes

A keyword that is declared as a float and given an int is a float in the next step. The bits differ only where a zero's sign shows. A stored truth of numpy's adds as an int, and a stored `np.float64` to a fractional power is complex as in Python, which fails the job.
Two refusals of going on are gone, with `keyword_marks.py`, `zero_signs.py` and the function `is_brought`.

`system/test_keyword_types.py` holds the property for three declarations and seven kinds of store, compiled and plain.

## An independent test

Two legs equalled one run, compiled and plain, for 54 generated programs and some 60 written ones: NaN, infinite and numpy defaults, float seeds for int keywords, and seed functions. A job that 0.13.0 stored was verified, scanned, exported and gone on from.
No wrong answer was found. These stay, and each fails the job aloud. Declaring the keyword as a float ends all three.

- An int keyword that is given only floats is now an int while it is whole. So `p.age ** 3 // 2` may need digits beyond 2^53, where 0.13.0 used floats.
- In plain Python, a custom record of such a keyword changes its type from record to record. 0.13.0 did so too, unless `seed` gave it a float.
- An int keyword that only its seeds made fractional cannot go on, as in 0.13.0.

A second look left the last two. Plain Python must type a column before it knows whether the keyword is ever given a float, and compiled code must type a keyword before it has seen the seeds.

The changed tests are as strict, and 23 cases of `test_keyword_types.py` fail on 0.13.0.

A later test, of twenty minutes shared with outputs and units, ran over 1,300 generated programs forward and backward, and went on from a job, a Dataset and Zarr, also on a cluster. Two legs always equalled one run.
It found that plain Python newly raised a `TypeError` when an int or bool keyword was given floats or truths by `np.where`, whose result is an array. That is mended.
