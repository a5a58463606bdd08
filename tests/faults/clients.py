"""Runs client commands, and writes each into the history."""

import contextlib
import json
import random
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import census
from history import digest_in, summary, summary_of_export

# Where a client runs, if not on a numbered node: out of every partition's way, or at a random place.
HUB, ANYWHERE = "hub", "anywhere"


class Clients:
    """`command(*arguments, place=)` gives a command line."""

    def __init__(self, command, history):
        self.history = history
        self.watched = []  # the jobs that the readers ask about
        self.disks_in_place = threading.Lock()  # a disk that is being remounted would be counted as empty
        self._command = command
        self._running = set()
        self._threads = []
        self._errors = []
        self._closing = threading.Event()

    def _call(self, *arguments, place=HUB):
        began = time.time()
        line = self._command(*arguments, place=place)
        pipe = subprocess.PIPE
        with subprocess.Popen(line, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe, text=True) as process:
            self._running.add(process)
            try:
                if self._closing.is_set():
                    process.kill()
                out, error = process.communicate()
            finally:
                process.kill()
                self._running.discard(process)
        return began, out, {"exit": process.returncode, "error": error[-400:]}

    def submit(self, job):
        """Sets the job's id, unless it is refused."""
        began, out, result = self._call("submit", job.file, *(f"--set={each}" for each in job.settings))
        job.id = out.strip() if result["exit"] == 0 else None
        return self.history.add("submit", began, job=job.id, file=job.file.name, settings=job.settings, **result)

    def status(self, job, place=HUB):
        """Empty if there is no answer."""
        began, out, result = self._call("status", job.id, "--json", place=place)
        status = json.loads(out) if result["exit"] == 0 else {}
        return self.history.add("status", began, job=job.id, status=status, **result)["status"]

    def read(self, job, ids=None, place=HUB):
        options = ["--ids", f"{ids[0]}:{ids[1]}"] if ids else []
        began, out, result = self._call("read", job.id, *options, place=place)
        return self.history.add("read", began, job=job.id, ids=ids, **summary(out), **result)

    def export(self, job, ids, place=HUB):
        with tempfile.TemporaryDirectory() as folder:
            out = Path(folder) / "export.nc"
            options = ["--partial", "--ids", f"{ids[0]}:{ids[1]}", "-o", out]
            began, _, result = self._call("export", job.id, *options, place=place)
            found = summary_of_export(out) if result["exit"] == 0 else {}
        return self.history.add("export", began, job=job.id, ids=ids, **found, **result)

    def export_grid(self, job, place=HUB):
        with tempfile.TemporaryDirectory() as folder:
            options = ["--grid", job.grid, "-o", Path(folder) / "grid.nc"]
            began, _, result = self._call("export", job.id, *options, place=place)
        return self.history.add("grid", began, job=job.id, name=job.grid, digest=digest_in(result["error"]), **result)

    def wait(self, job):
        began, _, result = self._call("wait", job.id)
        return self.history.add("wait", began, job=job.id, **result)

    def verify(self, job, must_pass, place=HUB):
        began, out, result = self._call("verify", job.id, place=place)
        return self.history.add("verify", began, job=job.id, must_pass=must_pass, report=out[-400:], **result)

    def end(self, job, how, place=HUB):
        """`how` is cancel or delete."""
        began, _, result = self._call(how, job.id, place=place)
        return self.history.add(how, began, job=job.id, **result)

    def count_copies(self, job, folders, settled):
        """`settled` says that all damage so far must have been made good."""
        began = time.time()
        with self.disks_in_place:
            rows = census.count_copies(census.chunks_on(data, job.id) for data in folders)
        return self.history.add("census", began, job=job.id, rows=rows, settled=settled)

    def in_background(self, task, *arguments):
        """If the task raises, so will `close`: a reader that has stopped can find nothing wrong."""

        def run():
            try:
                task(*arguments)
            except Exception as error:
                self._errors.append(error)

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        self._threads.append(thread)
        return thread

    def start_readers(self, count, gap_s=0.3):
        """Each reads prefixes of the watched jobs from anywhere; as many again ask for their status."""

        def read(job):
            first = random.randrange(job.trajectories)
            self.read(job, (first, min(first + random.choice((1, 8, 80)), job.trajectories)), place=ANYWHERE)

        def repeat(ask):
            while not self._closing.wait(gap_s):
                if jobs := list(self.watched):
                    ask(random.choice(jobs))

        for _ in range(count):
            self.in_background(repeat, read)
            self.in_background(repeat, lambda job: self.status(job, place=ANYWHERE))

    def close(self):
        self._closing.set()
        for process in list(self._running):
            with contextlib.suppress(ProcessLookupError):
                process.kill()
        for thread in self._threads:
            thread.join()
        if self._errors:
            raise self._errors[0]
