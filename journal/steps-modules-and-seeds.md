# The step, the modules and the seeds are chosen on evidence

0.8.0 had three open wrong answers in Python ([68](bugs/bug-python-68-an-edit-that-is-not-seen.md), [80](bugs/bug-python-80-a-step-that-looks-like-a-helper.md),
[81](bugs/bug-python-81-a-time-under-another-name.md)). Each came after a fix that refused a list of bad signs, which a tester then outran.

## Which function is the step

0.8.0 read a file's text to tell a last step from a helper: by the names of its arguments, by whether it read all three, and by whether it called `trace`.
Now any callable of three arguments that reaches the kernel makes `file.py:name` necessary. "Reaches" follows the live objects: globals that the
bytecode loads, closures, defaults, containers, instances and attributes of modules. That also finds `globals()["kernel"]` and a kernel behind an object.

- To require the name always would be simplest, but breaks every documented job. A lone decorated function is evidence enough.
- The text is still read for one thing: what the physics is made from. `advect = SCHEMES[choice]` leaves no trace in the objects, and is ordinary.
- A named plain function first failed on the kernel's keywords, so the printed line would have led to a second refusal. It takes over the keywords, seed and record of the one physics that it calls.
- Cost: of the 28 sound files in 0.8.0's test, 8 need the name. Seven have a helper of three arguments that traces the kernel, and one fills a list of steps through `global`.

## Edited modules

| Option | |
|---|---|
| Run the user's modules again | Tried before 0.8.0. It loses what the session set in them. |
| Compare with a fresh interpreter whenever a file is newer than this one | No import hook. But it refuses a notebook that writes `config.py`, imports it and sets a value, which is sound. |
| The same, unless every import of that file was seen with today's text | Chosen. |

The fresh interpreter says which files it imported, so the walk over import statements is gone, and an unrelated edit costs only its start.
A changed comment is no longer refused. A forked process takes its parent's start. A `.pyc` from the same second as an edit is bypassed,
since a fresh interpreter would be fooled by it too.

## Times under another heading

The first 100 values of each unused column are judged, in C++. Python hands those over in its seed file, and has no rule of its own.
Dates in any usual form count, and times of day. A number counts only as a day that the job or its data have, such as 20200102, so most serial numbers pass.
Hours since the start cannot be told by value, so a heading that is `time` but for marks and units is refused as well.
No key was added to ignore a column: `release` already says when all leave.

## `p.depth`

To reserve the name would end all doubt, but two of our own tests record or carry a sound `depth`. So the advice points to `p.z`, and a function that reads
the keyword and then changes it is refused. One who declares the keyword anyway, and only sets it or only reads it, gets a plain keyword.

## One reader of tables

The separator is whichever makes a header of a line, which also skips titles. To count separators was not tried: decimal commas would outvote semicolons.
`1,500` is a fraction only if another number, or a column of degrees, settles the mark. A heading with units is not accepted by itself, since `z [km]` would be taken for metres.
A cell in quotes may have several lines, unless two of them could each be a row: ditto marks would swallow one.

Of 70 mechanical variants of one seed file, 49 gave the expected result and none was misread. One broke the trial's own command. The rest are refused with their cause:
cells that are no numbers, separators of thousands, rows of units or totals, empty files, and `MASS` for a keyword. Of 44 variants of the 137 levels' table, 28 gave its result and 16 were refused alike.

| Seconds to read 3 million seeds, median of 7 on one core of a busy machine | 0.8.0 | Now |
|---|---|---|
| x, y, z at full precision | 0.99 | 1.07 |
| Three decimals, a name and a time | 1.17 | 1.22 |

The first draft took 13% longer on the first file. `memchr` for separators, an inlined `number_in`, and skipping marks that can tell nothing new were added in turn;
the noise, of about 10%, hid what each gains by itself.
