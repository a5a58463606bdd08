"""Rounds in which machines come and go: churn, starvation, a number that passes to a newcomer, and disks that come back late."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import members
from lab import PORT, send

NUMBER_RESTS = 32  # seconds after `forget`; docs/operating.md says half a minute


class Turnover:
    """A part of `Trial`."""

    def mapped_job(self):
        """A job with a grid, which is handed to a user who will check all that it gives."""
        kinds = [
            kind
            for kind, spec in self.users.specs.items()
            if "grid" in spec and kind != "tiny" and kind in self.users.kinds
        ]
        job = self.submitted(self.dice.choice(kinds + ["study"] * 3 * ("study" in kinds) or ["tiny"]))
        self.see_through([job])
        return job

    def is_running(self, job):
        return self.client.status(job).get("status", {}).get("state") in ("queued", "running", "paused")

    def churn(self):
        """Nodes are lost one after another, each as the last comes back, and a job with a grid is always under way."""
        self.recover(True)
        job, gap = None, self.dice.choice([1, 2.5, 5])
        for _ in range(self.dice.randint(6, 12)):
            if not (job and self.is_running(job)):
                job = self.mapped_job()
                time.sleep(self.dice.random())
            [node], how = self.faults.some(1), self.dice.choice(["kill", "power", "pause", "split", "wipe", "wipe"])
            if how == "wipe" and (node in self.lab.etcd or self.faults.spare_nodes < 1):
                how = "kill"  # etcd's disks keep the seeds, which cannot be made again
            self.faults.note("churn: " + how, [node], harm="loss" if how == "wipe" else None)
            getattr(self.faults, "strike_" + how)([node])
            time.sleep(gap * self.dice.uniform(0.5, 1.5))
            self.faults.heal()
        self.recover(True)

    def starved(self) -> None:
        """One node is starved for good. Once it is called slow, it or another is lost too. Jobs must end meanwhile."""
        self.recover(True)
        faults, dice, slow = self.faults, self.dice, self.dice.choice(self.plain_nodes())
        faults.note("lasting starvation", [slow])
        faults.strike_starve([slow])
        for _ in range(20):
            self.mapped_job() if len(self.users.unfinished()) < 6 else time.sleep(0.5)
            listed = self.client.overview().get("nodes", [])
            if any(each["address"] == f"{slow.ip}:{PORT}" and each["standing"] == "slow" for each in listed):
                break
        lost, how = dice.choice([slow, *self.lab.nodes]), dice.choice(["kill", "power"])
        faults.note("starved, and " + how, [lost])
        getattr(faults, "strike_" + how)([lost])
        self.drain([15, 377], "beside a starved node and a lost one", requests_too=False)
        self.recover(True)

    def throttled(self) -> None:
        """The store refuses many requests, so that nodes join theirs. Nodes are lost in turn meanwhile."""
        self.recover(True)
        faults, dice = self.faults, self.dice
        for _ in range(4):
            faults.note("throttled store")
            self.lab.store.behave(["busy", "busy", "slow"], dice.choice([0.3, 0.6]), self.lab.nodes)
            self.see_through([self.submitted(dice.choice([kind for kind in self.users.kinds if "served" in kind]))])
            time.sleep(dice.choice([0.5, 1.5, 3]))
            faults.note(how := dice.choice(["kill", "power", "pause", "split"]), nodes := faults.some(1))
            getattr(faults, "strike_" + how)(nodes)
            time.sleep(dice.choice([1, 3]))
            faults.heal()
        self.recover(True)

    def number_of(self, node):
        listed = self.client.overview().get("nodes", [])
        present = [each for each in listed if each["standing"] != "absent"]
        return [each["id"] for each in present if each["address"] == f"{node.ip}:{PORT}"]

    def forget(self, address):
        command = [self.lab.binary, "forget", address]
        return self.insist([173], "an absent node cannot be forgotten", lambda: self.client.run("forget", command))

    def replaced(self):
        """A node is forgotten, and a newcomer takes its number. Then it comes back, perhaps as the same process."""
        self.recover(True)
        lab, faults, dice = self.lab, self.faults, self.dice
        (old, new), job = dice.sample(self.plain_nodes(), 2), self.traced("tiny")
        number, how = self.number_of(old), dice.choice(["kill", "pause", "pause", "cut", "cut"])
        self.mapped_job()
        faults.note("forgotten after " + how, [old])
        cut = lab.cut(lab.across([old])) if how == "cut" else getattr(faults, "strike_" + how)([old])
        self.forget(f"{old.ip}:{PORT}")
        time.sleep(NUMBER_RESTS)

        faults.note("new address", [new], harm="loss")
        faults.strike_wipe([new]) if dice.random() < 0.6 else new.stop()
        former = f"{new.ip}:{PORT}"
        new.change_address()
        lab.cut(lab.across([old]) if cut else [])
        new.start()
        taken = self.insist([21], "a newcomer does not join", lambda: self.number_of(new))
        self.forget(former)

        self.mapped_job()
        time.sleep(dice.choice([0.3, 1, 3]))
        faults.note("kill", [down := dice.choice(lab.etcd)])  # so a wait for every disk would never end
        down.stop()
        lab.route([])
        send(old.processes(), signal.SIGCONT)
        old.start()
        if self.insist([355], "a forgotten node does not join again", lambda: self.number_of(old)):
            self.hand_over(self.traced("tiny", [15, 355], "once a forgotten node is back, and another is down"))
        self.recover(True)
        self.history.add("numbers", before=number, taken=taken, old=self.number_of(old), new=self.number_of(new))
        if job:
            self.demand(job, [173, 355], "after a node was replaced") and self.verify(job)
        self.hand_over(job)

    def late_disk(self):
        """Only a majority of etcd's machines and one other see a job done, one cancelled and one deleted. Then all of
        etcd is lost, and that other stays off, or they all start on empty disks. Only later are the true disks back."""
        self.recover(True)
        lab, faults, client, dice = self.lab, self.faults, self.client, self.dice
        deleted = self.traced("tiny")
        witnesses = [*dice.sample(lab.etcd, len(lab.etcd) // 2 + 1), dice.choice(self.plain_nodes())]
        faults.note("kill", others := [node for node in lab.nodes if node not in witnesses])
        for node in others:
            node.stop()
        done, cancelled = self.traced("tiny", [15, 38], "on a few machines"), self.submitted("members")
        if not (deleted and done and cancelled):
            return self.recover(True)
        client.change("cancel", cancelled)
        self.insist([45], "delete fails on a few machines", lambda: self.delete(deleted), job=deleted)

        swapped, off = dice.choice([(witnesses, []), (witnesses, []), ([], witnesses[-1:])])
        faults.note("etcd lost, and disks late", swapped + off, harm="loss")  # the judge excuses nothing for this
        for node in witnesses:
            node.signal_node(signal.SIGKILL)
        for node in witnesses:
            node.stop()
        for node in lab.etcd:
            members.replace(node)
        for node in swapped:
            node.data.rename(node.mount / "late")
        for node in lab.nodes:
            if node not in off:
                node.start()
        time.sleep(dice.choice([1, 5]))

        def ask(job):
            self.history.add("awaiting", job=job, served=client.read(job, dice, 2000)["rc"] == 0)
            client.status(job)

        with ThreadPoolExecutor(3) as pool:  # each request waits for the disks a good while
            list(pool.map(ask, (done, cancelled, deleted)))
        for node in swapped:
            node.stop()
            kept = node in lab.etcd and node.image.with_suffix(".true")
            if kept:
                members.save(node, kept)
            shutil.rmtree(node.data)
            (node.mount / "late").rename(node.data)
            members.replace(node, kept)
            node.start()
            time.sleep(dice.choice([0, 3]))
        self.recover(True)
        self.demand(done, [144], "after its disks came back late") and self.verify(done)
        for job in (cancelled, deleted):
            client.status(job)
        self.hand_over(done, cancelled)
