"""A node keeps 4 to 6 MiB of answers for every client that reads, with no bound for all together.

P55, P8; docs/limits.md allows "16 MiB, and 32 MiB for each thread" of unsent messages. 300 `read`s of parts of one done job, as from
an array of batch jobs, meet four nodes that can each send 200 Mbit/s. The control is the same reads with the file from `share`.

Cause (from reading). store::Server::swamped (store/server.cpp) looks only at the asker's own queue, of 4 MiB, and then adds a reply
of up to 2 MiB. TcpNetwork::queued_bytes and send_pieces (platform/real/network/tcp_network.cpp) add up the queues, and cap them at
32 MiB, only for peers in `readers_`: those with the read-only key. The usual cluster file escapes that, and the cap of 512
connections too.
"""

import subprocess, time

from edge_lib import *

NODES, READERS, FIELD, PARTICLES = 4, 300, 16, 32


def read_at_once(cluster, job, cluster_file):
    """The nodes' peaks in MiB, in the first 25 s."""
    for process in cluster.running.values():
        Path(f"/proc/{process.pid}/clear_refs").write_text("5")
    before = sum(sent_bytes().values())
    readers = [
        subprocess.Popen(
            [BINARY, "read", job, "--cluster", cluster_file, "--ids", f"{n * 500}:{n * 500 + 40000}"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        for n in range(READERS)
    ]
    time.sleep(25)
    peaks, alive = cluster.memory(), sum(reader.poll() is None for reader in readers)
    for reader in readers:
        reader.kill()
        reader.wait()
    sent = (sum(sent_bytes().values()) - before) >> 20
    say(f"{cluster_file.name}: {alive} readers at work, {sent} MiB sent, peaks of {peaks} MiB")
    # On a crowded machine readers give up. A peak that is too high counts all the same.
    is_busy = alive > READERS * 3 // 4 and sent > 500
    need(
        is_busy or max(peaks) > allowed_mib(FIELD, PARTICLES) + READERS // 4, "the readers did not keep the links busy"
    )
    return max(peaks)


def story(folder):
    cluster = Cluster(
        folder / "c", options=["--field-memory", f"{FIELD}MiB", "--particle-memory", f"{PARTICLES}MiB"]
    ).form(NODES)
    job = cluster.finish(gyre_job(folder, count=200_000, end=1.0, every=0.01))
    need(cluster.call("share", "-o", shared := folder / "shared.toml").returncode == 0, "share")
    limit_links(cluster, NODES, 200)
    allowed = allowed_mib(FIELD, PARTICLES)
    need(read_at_once(cluster, job, shared) <= allowed, "the control exceeded its memory")
    time.sleep(3)
    peak = read_at_once(cluster, job, cluster.file)
    if peak > allowed + READERS // 4:  # a quarter of a MiB for each connection
        return f"a node that traces nothing grew to {peak} MiB, where {allowed} are allowed"


run(story)
