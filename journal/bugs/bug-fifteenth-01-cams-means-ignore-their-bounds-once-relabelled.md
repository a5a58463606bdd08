# fifteenth-01: CAM's means ignore their bounds once they are relabelled

- Class: wrong answer
- State: open
- Test: `tests/bugs/fifteenth-01-cams-means-ignore-their-bounds-once-relabelled.py`
- Found by: an independent test (fifteenth)

**How it showed.** After `cdo runmean,3` or `timselmean,4`, or with labels that xarray had moved to the beginnings of their periods, CAM's means kept sound bounds. They were traced at their labels, and a particle ended up to 86 km off after a day. That is against P93, and `wind-files.md` says that they are dated by the middle of their bounds. It is no regression.

**Cause.** `centre_means()` in src/dataset/cf/times.cpp moves only a time within 1% of its period's end, and takes any other for the middle.
