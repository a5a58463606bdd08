"""A pattern also matches a file with another surface pressure for the same times, such as another run's. It is not refused as any other doubled snapshot is.
The first file's values are used, although the winds' own file has theirs, so the answer depends on the files' names.

Promises: P317 ("Each variable and member must have each snapshot once"), P103.
Cause: src/dataset/describe.cpp, keep_those_of_the_wind() drops repeated times without comparing them, or preferring the wind's file.
"""

from wind_lib import *

own = cmip()


def case(pascals):
    other = own[["ps"]].copy(deep=True)
    other.ps[:] = pascals
    return lambda: ends_at(trace([other, own], (10, 20, 5e4)), *east_of(10, 20, 15 * DAY))


judge({"a true copy": case(8e4)}, {"another run's": case(8.3e4)})
