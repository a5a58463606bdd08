"""What the ninth-NN scripts share: three members of etcd, of which one can be held as it rejoins."""

import os
import shutil
import time

import ops_lib
from ops_lib import need, until

TRUST = "--trust-etcd-disk"


class Cluster(ops_lib.Cluster):
    def restart_as_learner(self, node):
        """Its etcd is slow to start, so it stays a learner until it is next started."""
        slow = self.folder / "slow/etcd"
        slow.parent.mkdir(exist_ok=True)
        slow.write_text(f'#!/bin/sh\n[ "$1" = --data-dir ] && sleep 100\nexec {shutil.which("etcd")} "$@"\n')
        slow.chmod(0o755)
        self.kill([node])
        time.sleep(4)  # for an election, during which it would start on its own disk instead
        before = len(self.log(node))
        self.start([node], env={"PATH": f"{slow.parent}:{os.environ['PATH']}"})
        rejoins = until(lambda: "rejoins as a learner" in self.log(node)[before:], 30)
        need(rejoins, f"it did not become a learner: {self.log(node)[before:][-600:]}")

    def start_and_vote(self, nodes, *options, seconds=40):
        """Whether their members come to vote."""
        before = {node: len(self.log(node)) for node in nodes}
        self.start(nodes, *options)
        return until(lambda: all("votes in a quorum" in self.log(node)[before[node] :] for node in nodes), seconds)
