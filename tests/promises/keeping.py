"""Rounds in which results leave the cluster under faults: back-ups and restores, and exports to a bucket."""

import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import bucket
import observe
from errands import PARTITIONS

Event = dict[str, Any]


class Keeping:
    """A part of `Trial`."""

    def disturbed(self, op: str, request: Callable[[], Event]) -> Event:
        """Makes the request as nodes, links, the bucket or the command itself fail. All is healed before it must end."""
        dice, faults = self.dice, self.faults
        if dice.random() < 0.5:
            faults.note("bad bucket")
            self.lab.store.behave(dice.sample(bucket.MOODS, dice.randint(1, 4)), dice.choice([0.1, 0.4]))
        with ThreadPoolExecutor(1) as pool:
            answer = pool.submit(request)
            time.sleep(dice.choice([0, 0.05, 0.1, 0.2, 0.5]) * dice.uniform(0.5, 1.5))
            self.partition([*PARTITIONS, *["kill", "restart", "pause", "power", "full_disk", "frozen_disk"] * 2])

            def kill() -> None:
                own = [process for process, each in list(self.users.pending.items()) if each["op"] == op]
                self.users.signal_requests(own, signal.SIGKILL)

            if dice.random() < 0.3:
                kill()
            self.look_round()
            time.sleep(dice.choice([0.5, 2, 5]))
            faults.heal()
            if not self.insist([14, 26], f"{op} does not return after healing", answer.done, 2 * self.patience, 0.01):
                kill()
            return answer.result()

    def copy(self, verb: str, place: Path | str, job: str, name: str, **facts: object) -> Event:
        """`backup` or `restore`. `back` is the id that the job then has."""

        def note(rc: int, out: bytes) -> Event:
            _, renamed, last = out.decode().strip().rpartition(" as ")
            return {"back": last if renamed else job} if rc == 0 else {}

        return self.client.run(verb, [self.lab.binary, verb, place, job], note, source=job, name=name, **facts)

    def until_done(self, verb: str, place: Path | str, job: str, name: str) -> Event | None:
        def order() -> Event:
            return self.copy(verb, place, job, name)

        event = self.disturbed(verb, order)
        return event if event["rc"] == 0 else self.insist([370], f"{verb} fails after healing", order)

    def saved(self) -> None:
        """A job is backed up, deleted and restored. The power goes as `restore` succeeds, and the copies are counted."""
        self.recover(True)
        lab, dice, client = self.lab, self.dice, self.client
        if not (job := self.traced(dice.choice([kind for kind in self.users.kinds if kind != "throws"]))):
            return
        folder = lab.folder / dice.choice(["bucket", "exports"]) / f"saved-{job}"
        place = bucket.url_of(folder, lab.folder) if folder.parent.name == "bucket" else folder
        folder.parent.mkdir(exist_ok=True)
        what = (place, job, self.jobs[job].name)
        if not self.until_done("backup", *what):
            return self.hand_over(job)
        self.recover(True)
        self.insist([45], "delete fails, though all is healed", lambda: self.delete(job), job=job)
        self.history.add("restoring", job=job)
        if dice.random() < 0.4:
            file = dice.choice(sorted(folder.glob("*/*.results")))
            sound = file.read_bytes()
            self.faults.note("damaged back-up")
            self.faults.damage(file, dice.choice(["flip", "truncate"]))
            self.copy("restore", *what, damaged=True)
            self.look_round()
            time.sleep(2)  # for the users to read what it has brought
            file.write_bytes(sound)
        if event := self.until_done("restore", *what):
            self.faults.note("blackout at restore", lab.nodes)
            lab.cut_power(lab.nodes)
            for node in lab.nodes:
                node.mend_disk()
            self.history.add("census", job=event["back"], after="power", **observe.census(lab.nodes, event["back"]))
            self.recover(True)
            self.demand(event["back"], [370], "after it was restored") and self.verify(event["back"])
            self.insist([370], "a second restore fails", lambda: self.copy("restore", *what))
            client.read(job, dice, 2000)  # it was deleted here, so its former id must not serve
            self.see_through([event["back"]])
        shutil.rmtree(folder, ignore_errors=True)
        self.recover(True)

    def to_bucket(self) -> None:
        """One place in the bucket is written, and written over, again and again. Whenever it opens, it must be right."""
        self.recover(True)
        dice = self.dice
        if not (job := self.traced(dice.choice([kind for kind in self.users.kinds if kind != "throws"]))):
            return
        suffix, flags = dice.choice([(".nc", []), (".zarr", []), (".zarr", ["--parallel"]), (".zarr", ["--parallel"])])
        out: Path = self.lab.folder / f"bucket/{job}/out{suffix}"

        def export(*more: str) -> Event:
            return self.client.upload(job, out, [*flags, *more])

        for more in ([], ["--overwrite"], ["--overwrite"]):
            self.disturbed("upload", lambda more=more: export(*more))
        if self.insist([375], "an export to a bucket fails after healing", lambda: export("--overwrite"), job=job):
            export()
        shutil.rmtree(out.parent, ignore_errors=True)
        self.hand_over(job)
        self.recover(True)
