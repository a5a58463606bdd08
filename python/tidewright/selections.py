"""A part of a job's results, as Python gives it and as the program takes it."""

import contextlib
import datetime
import math
import re
import tempfile
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd

from .command import BadInput
from .exports import Array
from .times import bare, moment_text

Time = float | str | datetime.datetime | np.datetime64
Times = Time | slice | Iterable[Time | slice]
Numbers = range | Array  # of trajectories; a range stays small for billions of them

_NUMBERS_IN_AN_ARGUMENT = 4096  # the kernel bounds its length
_MOMENT = re.compile(
    r"-?\d+-\d\d?-\d\d?"
    r"(([T_]| +)([01]?\d|2[0-3])(:[0-5]?\d(:[0-5]?\d(\.\d*)?)?)? *([+-]\d\d?(:?\d\d)?)?)? *(Z|UTC|GMT)?",
    re.IGNORECASE,
)


@dataclass(frozen=True)
class Selection:
    trajectory: int | slice | Iterable[int] | None = None
    member: int | Iterable[int] | None = None
    time: Times | None = None
    variables: str | Iterable[str] | None = None

    def numbers(self, trajectories: int, members: int) -> Numbers:
        chosen: Numbers = range(trajectories)
        if isinstance(self.trajectory, slice):
            chosen = chosen[self.trajectory]
        elif self.trajectory is not None:
            chosen = _checked("trajectory", self.trajectory, trajectories)
        if self.member is not None:
            wanted, count = pd.unique(_checked("member", self.member, members)), trajectories // members
            parts = [_within(chosen, member * count, (member + 1) * count) for member in wanted.tolist()] or [range(0)]
            chosen = parts[0] if len(parts) == 1 else np.concatenate([np.asarray(p, np.int64) for p in parts])
        if len(chosen) == 0:
            raise BadInput("the selection has no trajectory in it")
        return chosen


def _as_array(given: Any) -> Array:
    given = bare(given)
    if np.ma.is_masked(given):  # as a gap in a file's variable, which selects nothing
        return np.asarray(given.filled(False) if given.dtype == bool else given.compressed())
    return np.atleast_1d(list(given) if isinstance(given, Iterable) and not hasattr(given, "shape") else given)


def _are_whole(numbers: Array) -> bool:
    return bool(numbers.ndim == 1 and numbers.dtype.kind in "iuf" and np.all(numbers == np.floor(numbers)))


def _labels_of(mask: Any, name: str, end: int) -> Array | None:
    """The numbers of the trajectories or members that a mask's truths belong to, or None if they go by position."""
    ours = ("ensemble_member", "member") if name == "member" else ("trajectory",)
    if isinstance(mask, pd.Series):
        along, labels = mask.index.name, {level: mask.index.get_level_values(level) for level in mask.index.names}
    elif hasattr(mask, "coords"):
        along, labels = mask.dims[0], {key: each for key, each in mask.coords.items() if each.ndim == 1}
    else:
        return None
    if along in {"trajectory", "member", "ensemble_member", "obs"}.difference(ours):
        raise BadInput(f"{name}: the mask lies along `{along}`; give one along `{ours[0]}`, or the numbers")
    # Only a result's own coordinate has the job's numbers. A wind labels its members as it likes, even by that name.
    own = np.asarray(labels.get(ours[0], []))
    if ours[0] in labels and (name != "member" or len(own) != end or np.isin(own, np.arange(end)).all()):
        return own
    index = np.asarray(labels.get(along, labels.get(ours[-1], own)))
    if len(index) != end or _is_in_order(index):
        return None
    if name == "member" or index.dtype.kind in "iu" and np.array_equal(np.sort(index), np.arange(end)):
        raise BadInput(
            f"{name}: the mask's labels are out of order. If it was reordered, put it back, as with .sort_index() or "
            f".sortby(). Only if the job's {'members' if name == 'member' else 'seeds'} were given in this very order, "
            "give np.asarray(mask)"
        )
    return None


def _is_in_order(labels: Array) -> bool:
    """Names are compared by their numbers, among those that are otherwise alike, as r2 and r10 are."""
    if labels.dtype.kind not in "OUST":
        return bool(np.all(labels[1:] >= labels[:-1]))
    last: dict[str, list[int]] = {}
    for label in map(str, labels):
        stem, numbers = re.sub(r"\d+", "", label), [int(each) for each in re.findall(r"\d+", label)]
        if numbers < last.get(stem, []):
            return list(map(str, labels)) == sorted(map(str, labels))
        last[stem] = numbers
    return True


def _checked(name: str, given: int | Iterable[int], end: int) -> Array:
    numbers = _as_array(given := bare(given))
    if numbers.dtype == bool and numbers.ndim == 1 and isinstance(given, Iterable):
        if (labels := _labels_of(given, name, end)) is not None:
            numbers = np.unique(labels[numbers])
            if len(numbers) == 0:
                return numbers.astype(np.int64)
        elif len(numbers) == end:
            return np.flatnonzero(numbers)
    elif name != "member" and numbers.shape == (end,) and end > 2 and np.isin(numbers, (0, 1)).all():
        raise BadInput(f"{name}: these 0s and 1s look like a mask; give its .astype(bool), or each number once")
    if len(numbers) == 0:
        raise BadInput(f"{name}: the list is empty")
    if not _are_whole(numbers) or numbers.min() < 0 or numbers.max() >= end:
        raise BadInput(f"{name}: give whole numbers from 0 to {end - 1}, or a mask of {end} truths")
    return numbers.astype(np.int64)


def _within(numbers: Numbers, first: int, end: int) -> Numbers:
    if isinstance(numbers, range) and numbers.step == 1:
        return range(max(numbers.start, first), min(numbers.stop, end))
    listed = np.asarray(numbers, np.int64)
    return listed[(listed >= first) & (listed < end)]


def ascending(numbers: Numbers) -> Numbers:
    """Each of them once, as an export has them. They are a range if they have no gaps."""
    if isinstance(numbers, range):
        return numbers if numbers.step > 0 else numbers[::-1]
    if np.any(numbers[1:] <= numbers[:-1]):
        numbers = np.unique(numbers)
    has_gaps = len(numbers) == 0 or numbers[-1] - numbers[0] >= len(numbers)
    return numbers if has_gaps else range(numbers[0], numbers[-1] + 1)


def _listed(name: str, given: int | Iterable[int], count: Callable[[], int]) -> Numbers:
    """It asks for the `count` only where the program could not do the checking."""
    if isinstance(given, range) and abs(given.step) == 1:
        return ascending(given)
    if isinstance(given, Iterator):
        given = list(given)
    numbers = _as_array(given)
    if len(numbers) and (
        numbers.dtype == bool or len(numbers) > 2 and (name == "member" or np.isin(numbers, (0, 1)).all())
    ):
        return ascending(_checked(name, given, count()))
    if not _are_whole(numbers) or np.any((numbers < 0) | (numbers > 2.0**53)):
        raise BadInput(f"{name}: give whole numbers from 0")
    return ascending(numbers.astype(np.int64))


def several(given: Any) -> list[Any] | None:
    """One thing or many, as a list."""
    if given is None:
        return None
    is_one = isinstance(given, str) or not isinstance(given, Iterable) or getattr(given, "ndim", 1) == 0
    if is_one:
        return [given]
    return list(
        np.asarray(given) if str(getattr(given, "dtype", "")) == "float32" else given
    )  # pandas would widen them


def _time_text(time: Time | slice) -> str:
    if isinstance(time, slice):
        if time.step is not None:
            raise BadInput("time: a slice has no step here; give a list of times")
        return "/".join("" if end is None else _time_text(end) for end in (time.start, time.stop))
    text = moment_text("time", time)
    if isinstance(bare(time), int | np.integer):  # 20200103 is a date, as on the command line
        return str(bare(time))
    if isinstance(text, float) and math.isfinite(text):
        return repr(text)
    if not _MOMENT.fullmatch(str(text).strip()):
        raise BadInput(f'time: {time!r} is not understood; write it as "2020-01-02" or "2020-01-02T12:00"')
    return str(text).replace("_", "T")


@contextlib.contextmanager
def options_for(
    ids: int | Iterable[int] | None,
    member: int | Iterable[int] | None,
    time: Times | None,
    variables: str | Iterable[str] | None,
    trajectories: Callable[[], int],
    members: Callable[[], int],
) -> Iterator[list[str]]:
    """For a command that is run within it. The last two count the job's."""
    options = []
    if member is not None:
        chosen = _listed("member", member, members)
        is_run = isinstance(chosen, range) and len(chosen) > 0
        texts = [f"{chosen[0]}:{chosen[-1] + 1}"] if is_run else list(map(str, chosen)) or ["0:0"]
        for first in range(0, len(texts), _NUMBERS_IN_AN_ARGUMENT):
            options.append(f"--members={','.join(texts[first : first + _NUMBERS_IN_AN_ARGUMENT])}")
    if (times := several(time)) is not None:
        if not times:
            raise BadInput("time: the list has no time in it")
        options += [f"--time={_time_text(each)}" for each in times]
    if (names := several(variables)) is not None:
        options += [f"--variables={name}" for name in names or ["trajectory"]]
    with contextlib.ExitStack() as stack:
        numbers = None if ids is None else _listed("ids", ids, trajectories)
        if isinstance(numbers, range) and numbers.step == 1:
            options.append(f"--ids={numbers.start}:{numbers.stop}")
        elif numbers is not None:
            file = stack.enter_context(tempfile.NamedTemporaryFile("w", prefix="tidewright-ids-"))
            file.write("trajectory\n")
            file.writelines(f"{number}\n" for number in numbers)
            file.flush()
            options.append(f"--ids-from={file.name}")
        try:
            yield options
        except BadInput as error:
            raise type(error)(re.sub(r"^--(time|variables) ", r"\1: ", str(error))) from None
