"""Rounds in which readers work flat out: on a cancelled job, by a restored job's former id, and on jobs of many records."""

import contextlib
import random
import shutil
import threading
import time
from collections.abc import Callable, Iterator

import workload
from lab import shell
from users import Client


class Readers:
    """A part of `Trial`."""

    @contextlib.contextmanager
    def flat_out(self, users: int, ask: Callable[[Client, random.Random], object]) -> Iterator[None]:
        """So many users ask again and again. All is healed before their last requests must end."""
        over, busy = threading.Event(), []

        def ask_again(dice: random.Random) -> None:
            busy.append(threading.current_thread())
            while not over.wait(dice.random() * 0.1):
                ask(self.users.someone(dice), dice)

        for _ in range(users):
            self.users.spawn(ask_again)
        yield
        over.set()
        self.recover(True)
        self.insist(
            [14, 26], "a reader does not return after healing", lambda: not any(each.is_alive() for each in busy)
        )

    def stopped_job(self) -> None:
        """A cancelled job is read while its holders restart. First the coordinator and a quorum are spared, and then not."""
        self.recover(True)
        lab, client, dice, faults = self.lab, self.client, self.dice, self.faults
        job = self.partly_stored("members")
        if not job or client.change("cancel", job)["rc"]:
            return self.hand_over(job)
        until = client.status(job).get("status", {}).get("stored_until", 0)

        def ask(user: Client, dice: random.Random) -> None:
            user.read(job, dice, dice.choice([5000, None])) if dice.random() < 0.6 else user.export(
                job, dice, None, ["--partial"]
            )

        for is_led in (True, False):
            self.look_round()
            quorum = sorted(dice.sample(lab.etcd, len(lab.etcd)), key=lambda node: node is not faults.coordinator)
            spared = [faults.coordinator, *quorum[: len(lab.etcd) // 2 + 1]] * is_led
            others = [node for node in lab.nodes if node not in spared]
            self.history.add("stopped", job=job, until=until, is_led=is_led)
            with self.flat_out(3, ask):
                for _ in range(dice.randint(2, 4)):
                    nodes = dice.sample(others, dice.choice([len(others), dice.randint(1, len(others))]))
                    faults.note("holders restart", nodes)
                    for node in nodes:
                        node.stop()
                    time.sleep(dice.choice([0, 0.5, 2, 4]))
                    for node in nodes:
                        node.start()
                    time.sleep(dice.choice([0.2, 1, 3]))
        self.history.add("stopped", job=job, until=None)
        self.hand_over(job)

    def made_elsewhere(self, kind: str) -> tuple[str, str]:
        """Another cluster traces a job and backs it up. Gives its id and its name."""
        lab, name = self.lab, f"{kind}-{next(self.users.numbers)}"
        folder, file = lab.folder / "elsewhere", lab.folder / f"jobs/{name}.toml"
        file.write_text(workload.toml(self.users.specs[kind] | {"name": name}))
        shell(f"{lab.binary} up --dir {folder} --nodes 2 --threads 1 --field-memory 96MiB --particle-memory 128MiB")
        there = f"TIDEWRIGHT_CLUSTER={folder}/cluster.toml timeout {4 * self.patience} {lab.binary}"
        job = shell(f"{there} submit {file}").stdout.strip()
        shell(
            f"{there} wait {job} && {there} backup {lab.folder}/saved-{job} {job} && {lab.binary} down --dir {folder}"
        )
        shutil.rmtree(folder)
        self.history.add("elsewhere", kind=kind, name=name, tuning={})
        return job, name

    def former_id(self) -> None:
        """Another cluster's job is restored. It is read by its former id, while one coordinator after another is lost."""
        self.recover(True)
        lab, dice, faults = self.lab, self.dice, self.faults
        former, name = self.made_elsewhere(
            dice.choice([kind for kind in ("tiny", "brief", "listed", "ash") if kind in self.users.specs])
        )
        place = lab.folder / f"saved-{former}"
        if event := self.until_done("restore", place, former, name):
            job = event["back"]

            def ask(user: Client, dice: random.Random) -> None:
                user.former = {job: former}
                asks = [
                    lambda: user.read(job, dice, 5000),
                    lambda: user.status(job),
                    lambda: user.export(job, dice, 20000),
                    lambda: user.query(job, dice),
                    lambda: user.ask("wait", job),
                    lambda: user.ask("verify", job),
                    lambda: user.ask(dice.choice(["cancel", "delete"]), job),
                ]
                dice.choice(asks + [lambda: user.grid(job, dice)] * ("grid" in self.users.specs[self.jobs[job].kind]))()

            with self.flat_out(10, ask):  # most of them wait while there is no coordinator
                for _ in range(dice.randint(3, 5)):
                    self.insist(
                        [12],
                        "no coordinator comes after healing",
                        lambda: self.look_round().get("coordinator") is not None,
                    )
                    how = dice.choice(["kill", "power", "pause", "split", "restart"])
                    nodes = lab.nodes if how == "restart" else [faults.coordinator]
                    faults.note("coordinator: " + how, nodes)
                    getattr(faults, "strike_" + how)(nodes)
                    time.sleep(dice.choice([1, 3, 6]))
                    faults.heal()
            user = Client(self.users, lab.clients[0])
            user.former = {job: former}
            self.insist(
                [381], "a former id does not serve, though all is healed", lambda: user.read(job, dice), job=job
            )
            self.insist([370], "a second restore fails", lambda: self.copy("restore", place, former, name))
            self.verify(job)
            self.hand_over(job)
        shutil.rmtree(place)

    def flooded(self) -> None:
        """Nodes are lost in quick turns while homes sort large batches of records, and many samples are taken."""
        self.recover(True)
        dice, faults = self.dice, self.faults
        jobs = [job for kind in workload.FLOODS if (job := self.submitted(kind))]
        self.see_through(jobs)
        for _ in range(8):
            time.sleep(dice.uniform(0.3, 2))
            if not any(map(self.is_running, jobs)):
                break
            faults.note(
                "flood: " + (how := dice.choice(["kill", "power", "pause", "split", "resets"])), nodes := faults.some(2)
            )
            getattr(faults, "strike_" + how)(nodes)
            time.sleep(dice.choice([0.1, 1, 3]))
            faults.heal()
        self.recover(True)
