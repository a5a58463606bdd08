"""Judges a saved history against `tidewright reference` and docs/promises.md.

Usage: judge.py FOLDER, where FOLDER holds history.jsonl and the job files that it names.
"""

import functools
import math
import signal
import sys
import tempfile
import tomllib
from collections import Counter, defaultdict
from pathlib import Path

import census
import history
from product import tidewright, tracks

UNFINISHED = ("queued", "running", "paused")
# Nobody can count a copy at the instant it is destroyed. A count this soon after may find one fewer.
DESTRUCTION_UNNOTICED_S = 10
# A status shows only what is stored, moved or loaded, so this must outlast a leg.
STANDSTILL_UNEXPLAINED_S = 300
PROGRESS = ("share_done", "steps", "steps_repeated", "hops", "field_bytes_loaded", "source_bytes_read")


class Truth:
    """The single-machine run of a job file."""

    def __init__(self, file):
        done = tidewright("reference", file, env={"UNPACED": "1"}, timeout_s=None)
        self.digest = history.digest_in(done.stderr)
        assert self.digest, done.stderr
        self.header = done.stdout.partition("\n")[0]
        self.tracks = tracks(done.stdout)
        self.file = file
        self.grid_digest = functools.cache(self._grid_digest)
        job = tomllib.loads(Path(file).read_text())
        # Left to itself, the plan gives each member one for grids as small as ours.
        parts = job.get("tuning", {}).get("sum_parts", 1) if "grid" in job else 0
        self.sum_shards = parts * job["field"].get("members", len(job["field"].get("files", [None])))

    def _grid_digest(self, name):
        with tempfile.TemporaryDirectory() as folder:
            options = ["--grid", name, "-o", Path(folder) / "grid.nc"]
            done = tidewright("reference", self.file, *options, env={"UNPACED": "1"}, timeout_s=None)
        return history.digest_in(done.stderr)

    def exported(self, first, end):
        with tempfile.TemporaryDirectory() as folder:
            out = Path(folder) / "reference.nc"
            tidewright("reference", self.file, "--ids", f"{first}:{end}", "-o", out, env={"UNPACED": "1"})
            return history.summary_of_export(out)["content"]


def broken_by_read(read, truth, after_done):
    """Even a read that fails must print nothing false."""
    first, end = read["ids"] or (0, len(truth.tracks))
    if read["header"] != truth.header and (read["header"] or read["exit"] == 0):
        yield f"wrong header: {read['header']}"
    if read["exit"] == 0 and read["unfinished"]:
        yield "not a prefix: the last line is cut short"
    lengths, last = {}, -1
    for name, length, content in read["runs"]:
        number = int(name) if name.isdigit() else -1
        if not first <= number < end:
            yield f"invented: trajectory {name} was not asked for"
        elif number <= last:
            yield f"doubled: trajectory {number} comes twice, or out of order"
        elif length > len(truth.tracks[number]):
            yield f"doubled: trajectory {number} has {length} records, not {len(truth.tracks[number])}"
        elif content != history.fingerprint(truth.tracks[number][:length]):
            yield f"not a prefix: the {length} records of trajectory {number} are not the reference's first"
        lengths[number], last = length, max(last, number)
    if after_done and read["exit"] == 0:
        for number in range(first, end):
            if lengths.get(number, 0) < len(truth.tracks[number]):
                yield f"silent hole: after done, trajectory {number} has only {lengths.get(number, 0)} records"


def broken_by_status(status, truth):
    count = len(truth.tracks)
    if status["state"] not in (*UNFINISHED, "done", "repairing"):
        yield f"gave up: a sound job is {status['state']}: {status['reason']}"
    if status["state"] in ("paused", "repairing") and not status["reason"]:
        yield f"no reason: the job is {status['state']}"
    if status["trajectories"] != count or status["finished"] > count:
        yield f"wrong count: {status['finished']} finished of {status['trajectories']}, but {count} were seeded"
    if status["state"] == "done" and status["finished"] != count:
        yield f"lost: done with {status['finished']} of {count} trajectories"
    if (status["state"] == "done" or status["digest"]) and status["digest"] != truth.digest:
        yield f"wrong digest: {status['digest']}, not {truth.digest}"


def standstills(events):
    """The statuses that show a job `running`, with no reason, as it was long before and at every look since."""
    shown = since = None
    for event in events:
        if event["kind"] != "status" or event["exit"] != 0:
            continue
        status = event["status"]
        progress = [status[key] for key in PROGRESS] if status["state"] == "running" and not status["reason"] else None
        if progress is None or progress != shown:
            shown, since = progress, event["ended"]
        elif event["began"] - since > STANDSTILL_UNEXPLAINED_S:
            yield event


def says_done(event):
    if event["kind"] == "status":
        return event["status"].get("state") in ("done", "repairing")
    return event["kind"] == "wait" and event["exit"] == 0


def broken_by_job(events, faults, truth):
    """Yields an event and a complaint. `events` are one job's, from its `submit` on."""
    done_at = min((event["ended"] for event in events if says_done(event)), default=math.inf)
    ended_at = min((event["began"] for event in events if event["kind"] in ("cancel", "delete")), default=math.inf)

    def copies_due(count):
        since = done_at - DESTRUCTION_UNNOTICED_S
        lately = [fault for fault in faults if since < fault["ended"] and fault["began"] < count["ended"]]
        return 2 if count["settled"] else 2 - sum(fault.get("destroys", 0) for fault in lately)

    def complaints(event):
        kind, code = event["kind"], event.get("exit", 0)
        if code not in (0, 1, 2, -signal.SIGKILL):
            yield f"client crashed: exit {code}: {event['error']}"
        if kind == "read":
            yield from broken_by_read(event, truth, event["began"] > done_at)
        if kind == "export" and code == 0 and event["complete"] and event["content"] != truth.exported(*event["ids"]):
            yield "wrong export: it is labelled complete, but is not the reference's"
        if kind == "grid" and code == 0 and (not event["digest"] or event["digest"] != truth.grid_digest(event["name"])):
            yield f"wrong grid: {event['digest']}, not {truth.grid_digest(event['name'])}"
        if event["ended"] > ended_at:
            return
        if code == 2:
            yield f"forgotten: {event['error']}"
        if kind == "status" and code == 0:
            yield from broken_by_status(event["status"], truth)
        if kind == "verify" and event["must_pass"] and code != 0:
            yield f"not stored twice: verify says {event['report']} {event['error']}"
        counted = kind == "census" and event["began"] > done_at and copies_due(event) > 0
        if counted and (lack := census.shortfall(event["rows"], len(truth.tracks), copies_due(event), truth.sum_shards)):
            yield f"not stored twice: done, but {lack}"

    for event in events:
        if complaint := next(complaints(event), None):
            yield event, complaint
    if event := next(standstills(events), None):
        yield event, "no reason: the job is running, and has long made no progress"
    if done_at == ended_at == math.inf:
        yield events[-1], "never done"


def missed(events):
    """The faults that were meant for a running job, but after which none was seen unfinished."""
    seen = [event for event in events if event["kind"] == "status" and event["status"].get("state") in UNFINISHED]
    submitted = {event["job"]: event["ended"] for event in events if event["kind"] == "submit"}
    return [
        fault
        for fault in events
        if fault["kind"] == "fault" and not fault.get("after_done")
        if not any(submitted[status["job"]] < fault["began"] < status["began"] for status in seen)
    ]


class Verdict:
    def __init__(self, events, truth_of):
        """`truth_of` takes the name of a job file."""
        faults = [event for event in events if event["kind"] == "fault"]
        by_job = defaultdict(list)
        for event in sorted(events, key=lambda event: event["began"]):
            if event.get("job"):
                by_job[event["job"]].append(event)

        self.broken = []
        self.missed = [fault["what"] for fault in missed(events)]
        self.counts = Counter(event["kind"] + (" with no answer" if event.get("exit") else "") for event in events)
        for job, its in by_job.items():
            truth = truth_of(its[0]["file"])
            for event, complaint in broken_by_job(its, faults, truth):
                self.broken.append(f"{complaint} ({event['kind']} of {job} at {event['began']:.3f})")
            runs = [run for event in its if event["kind"] == "read" for run in event["runs"] if run[0].isdigit()]
            self.counts["records"] += sum(length for _, length, _ in runs)
            self.counts["proper prefixes"] += sum(n < len(truth.tracks.get(int(name), ())) for name, n, _ in runs)

    def __str__(self):
        counts = ", ".join(f"{count} {what}" for what, count in sorted(self.counts.items()))
        return "\n".join(
            [*self.broken[:20], counts, f"{len(self.missed)} faults missed; {len(self.broken)} promises broken"]
        )


def judge(folder):
    return Verdict(history.load(folder), functools.cache(lambda name: Truth(folder / name)))


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    verdict = judge(Path(sys.argv[1]))
    print(verdict)
    sys.exit(bool(verdict.broken))
