"""One test's cluster, jobs, readers and history."""

import time

import jobs
from clients import Clients
from history import History
from judge import judge
from product import until

# It only turns a stall into a failure. A leg should take about a second.
STALL_S = 120
LEAD_LEGS_MAX = 8


class Trial:
    def __init__(self, rig, folder):
        self.rig = rig
        self.folder = folder
        self.history = History(folder)
        self.fault = self.history.fault
        self.clients = Clients(rig.command, self.history)
        self.clients.start_readers(1)
        self._jobs = 0
        self._waiters = {}
        self._stored_at_most = {}

    def write(self, kind=jobs.synthetic, **options):
        self._jobs += 1
        return kind(self.folder, f"job{self._jobs}", len(self.rig.nodes), **options)

    def submit(self, job):
        """From here on it is read all the time."""
        answer = self.clients.submit(job)
        assert job.id, f"refused: {answer['error']}"
        self.clients.watched.append(job)
        return job

    def begin_waiting(self, job):
        answers = self._waiters[job.id] = []
        self.clients.in_background(lambda: answers.append(self.clients.wait(job)))

    def start(self, kind=jobs.synthetic, **options):
        """Returns a job that is well under way, with one `wait` that must last until it is done."""
        job = self.submit(self.write(kind, **options))
        self.begin_waiting(job)
        self.advance(job)
        assert self.clients.read(job, (0, 8))["runs"], "nothing can be read of a job that has stored legs"
        return job

    def start_members(self, job):
        """The same for a written job whose members may wait, and then have nothing to read."""
        self.begin_waiting(self.submit(job))
        self.trace_more(job)
        self.read_a_prefix(job)
        return job

    def read_a_prefix(self, job):
        """The readers ask at random, and may all miss. The first member never waits."""
        until(lambda: self.clients.read(job, (0, 8))["runs"], "the first member can be read", STALL_S)

    def trace(self, **options):
        """Returns a job that is done."""
        job = self.start(**options)
        self.finish(job)
        return job

    def await_status(self, job, condition, what):
        def met():
            status = self.clients.status(job)
            assert status.get("state") != "failed", status["reason"]
            self._stored_at_most[job.id] = max(self._stored_at_most.get(job.id, 0), status.get("stored_until", 0))
            time.sleep(0.1)
            return status and condition(status) and status

        return until(met, what, STALL_S)

    def await_state(self, job, state):
        return self.await_status(job, lambda status: status["state"] == state, f"the job is {state}")

    def advance(self, job, legs=4):
        """Returns once that many more legs of every trajectory are stored twice.

        It counts from the average leg traced, since what is stored twice falls back when a holder is lost.
        But members of an ensemble drift apart, so the average counts only up to a point.
        """
        traced = self.await_status(job, bool, "status answers")["share_done"] * jobs.LEGS
        stored = (self._stored_at_most[job.id] - job.start) / job.leg_time
        goal = job.start + (min(min(traced, stored + LEAD_LEGS_MAX) + legs, jobs.LEGS) - 0.5) * job.leg_time
        self.await_status(job, lambda status: status["stored_until"] > goal, f"the job is stored until {goal:.2f}")

    def trace_until(self, job, share):
        """`stored_until` says nothing while a member waits."""
        return self.await_status(job, lambda status: status["share_done"] > share, f"{share:.2f} of it is traced")

    def trace_more(self, job, share=0.03):
        self.trace_until(job, self.trace_until(job, 0)["share_done"] + share)

    def await_done(self, job):
        job.hurry()
        if job.id in self._waiters:
            self.await_state(job, "done")
            answer = until(lambda: self._waiters[job.id], "`wait` returns", STALL_S)[0]
            assert answer["exit"] == 0, f"`wait` gave up: {answer['error']}"
        return self.await_state(job, "done")

    def finish(self, job):
        """The job must get done with things as they now are, and be whole at once."""
        self.await_done(job)
        self.check_whole(job)

    def check_whole(self, job):
        self.clients.count_copies(job, self.rig.all_data(), settled=True)
        self.clients.verify(job, must_pass=True)
        answer = self.clients.read(job)
        assert answer["exit"] == 0, f"a done job cannot be read: {answer['error']}"

    def await_mended(self, job):
        """For a done job that has lost copies since."""
        until(lambda: self.clients.verify(job, must_pass=False)["exit"] == 0, "verify passes", STALL_S)
        self.finish(job)

    def verdict(self):
        self.clients.close()
        return judge(self.folder)
