# Unknown is never absent

**The problem.** An independent test found seven places where an error, while a wind was described, became "not there": a grid lost its curve, a job its vertical wind, a level or a member. Earlier rounds had mended a dozen such places, one by one.

**Options.**

1. *Return `Result` everywhere.* Not tried: three of the seven already received one, and dropped it.
2. *Throw on an outage.* Not tried: the Zarr reader catches exceptions to report damaged JSON, and some errors really are answers.
3. *A wrapper of the store that remembers errors.* Chosen. `Watched` lies under `describe` and `list_variables`, and their conclusion stands only if no error is left. Dropping an error now refuses a job, where it gave a wrong answer.

**Errors that are answers.** A bucket that forbids listing denies what it lacks, and a store may hold a README that we may not read. The caller must then say so, by `allow_for`. Each such place keeps the doubt: the array stays as an unreadable one, or the list is marked as unchecked.

**What it does not see.** An excuse with status 200 is no error of the store. So unreadable arrays keep their names and what is known of their headers, and refuse the job if they may bear on the wind.

**A wrong guess.** Reading every array from its own documents seemed the simple cure for stale consolidated metadata. An archive of 270 fields would then cost over a thousand requests at each opening, by count. So fields that nothing asks for are still taken from the copy, unless the wind is being chosen.

**The guard.** `test_each_request_fails_in_turn` fails each object from every third of its requests on, in five data sets. On the old code it finds cloud-01, 02, 03 and 08.
