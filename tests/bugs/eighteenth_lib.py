"""What the eighteenth-NN scripts share: a back-up that has been opened, and keeps a job that its original has deleted."""

import shutil

from lead_lib import Lab, file_job, must_do, need, time, until

OLD, NEW = [0, 1, 2], [3, 4, 5]


def copy_files(source, target):
    target.mkdir(mode=0o700, parents=True, exist_ok=True)
    for path in filter(lambda path: path.is_file(), source.iterdir()):
        shutil.copy(path, target)


class Opened(Lab):
    """The original has stopped. The back-up runs on the nodes NEW, whose folders are in `root`."""

    def __init__(self, folder):
        super().__init__(folder / "live")
        self.root = folder / "backup"
        self.job = self.start(OLD).settle().finish(file_job(folder))
        self.whole = must_do(self.call("read", self.job)).stdout
        self.root.mkdir(mode=0o700)
        shutil.copy(self.file, folder / "backup.toml")
        for node in OLD:
            copy_files(self.data(node), self.root / f"n{node}")
        must_do(self.call("delete", self.job))
        time.sleep(2)
        self.kill()
        self.file = folder / "backup.toml"
        must_do(self.move(NEW, "--backup"))
        need(self.start(NEW).settle().serves_the_job(), "the back-up lacks the job")

    def data(self, node):
        return super().data(node) if node in OLD else self.root / str(node - NEW[0])

    def move(self, nodes, *more):
        return self.call("move", "--data", self.root, "--etcd", self.address(nodes[0]), "--nodes", len(nodes), *more)

    def serves_the_job(self, seconds=20):
        return until(lambda: self.call("read", self.job).stdout == self.whole, seconds)

    def files_left(self):
        return len(list(self.root.glob(f"*/{self.job}*")))
