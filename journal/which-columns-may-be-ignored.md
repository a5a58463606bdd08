# Which columns of a seed table may be ignored

**Problem.** Independent tests found five ways in which a column that said where or when seeds start was ignored in silence (wind-01, 07, 17, 25 and user-04). Only values were judged, by a list of the forms of dates, and only if nothing else gave times.

| Option | Outcome |
|---|---|
| Add the new forms of dates to the list | It cannot notice `release_time = 43200`, and the list never ends. |
| Refuse every unused column with digits, unless `release` is set | Not built. It misses nothing, but refuses any table with a mass or a station number. |
| Judge the heading's words as well as the values | Chosen. |

`Heading` has the words, and `UnusedColumns` the rules. Words such as `travel`, `life` or `kg` clear a heading, so `travel_time` and `kg/day` pass.
Beside a column of times, another is refused only if it adds something: an `hour` when all the times are midnight, or a zone that they lack. That is known only after the last row.

Python decides none of this. It hands over headings, attributes and the first values of unused columns. A table sorted by hour has only zeros in its first hundred rows, so it adds the first value that differs.

**What is left.** Numbers under a heading that says nothing, such as `h`, or says it in a language that the list lacks, are still ignored. A sound table with a `year` that is no release must now set `release`.
