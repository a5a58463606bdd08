# fifteenth-01: CAM's means ignore their bounds once they are relabelled

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_declared_meanings.py`, `test_a_label_off_the_middle_makes_two_claims`
- Found by: an independent test (fifteenth)

**How it showed.** After `cdo runmean,3` or `timselmean,4`, or with labels that xarray had moved to the beginnings of their periods, CAM's means kept sound bounds. They were traced at their labels, and a particle ended up to 86 km off after a day. That is against P93, and `wind-files.md` says that they are dated by the middle of their bounds. It is no regression.

**Cause.** `centre_means()` in src/dataset/cf/times.cpp moves only a time within 1% of its period's end, and takes any other for the middle.

**The fix that was tried.** A label that is off its period's middle is moved there too, if that period abuts a neighbour in its file. That mends `timselmean`, `seasmean` and moved labels.

**What failed.** Refusing such a label where periods overlap caught `runmean`. But it also refused sound files: `cdo ymonmean` and `runmean,3` of monthly means that are labelled at their middles. Moving it is worse, since the middle of a climatology's bounds may lie in another season. Only a guess from the periods' lengths would tell it from a running mean, and a file of one mean shows no neighbour at all.

**Cost.** Results change for the files that were misdated.

**Undone.** That fix misdated or refused means that had been shifted before they were averaged, as is usual with CAM ([twentieth-01](bug-twentieth-01-cams-means-that-were-centred-by-cdo-are-refused-or-moved.md)). Their bounds are off, and their labels right. Here it is the other way round, and the file does not say which.

**Fix in 0.14.0.** A label at either end is moved to the middle. Any other that is off the middle is refused, until `time_coordinate` names the labels or the bounds. See [the design](../declared-meanings.md).
