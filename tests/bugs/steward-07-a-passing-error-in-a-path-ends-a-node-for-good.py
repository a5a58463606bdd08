"""One passing error in looking up its data folder makes a starting node exit 2, after which nothing starts it again.

The look-up fails once with ESTALE, as it may on NFS. The node is started as by the systemd unit and the Slurm script: again after
any end but exit 2. In the control the same error comes as the cluster file is opened. It needs strace.

Promises: P12, P14; P257 and P259 restart every node but one with bad options.
Cause: fs::canonical throws in claim_folder (src/deploy/folders.cpp), and src/cli/main.cpp reports every filesystem_error as bad
input. The fix of lead-14 tells passing errors from lasting ones only for the cluster file.
"""

import shutil

from ops_lib import BINARY, Cluster, brief, need, run, say, tw


def attempt(folder, call, path_of):
    cluster = Cluster(folder, etcd=(0,)).start(range(2)).settle()
    cluster.stop([1])
    trace = folder / "trace"
    ended = tw(
        *["-f", "-o", trace, "-P", path_of(cluster), "-e", f"inject={call}:error=ESTALE:when=1", "timeout", 10, BINARY],
        *["node", "--cluster", cluster.file, "--data", cluster.data(1), "--listen", cluster.address(1), "--threads", 1],
        binary=need(shutil.which("strace"), "this needs strace"),
    )
    need("INJECTED" in trace.read_text(), "no call failed")
    say(f"{call} fails once:", brief(ended))
    cluster.start([1]).settle()  # so nothing is wrong with its options
    cluster.kill()
    return f"the node is not started again: {brief(ended)}" if ended.returncode == 2 else None


def story(folder):
    need(not attempt(folder / "control", "openat", lambda cluster: cluster.file), "the control failed")
    return attempt(folder / "fault", "readlink", lambda cluster: cluster.data(1))


run(story)
