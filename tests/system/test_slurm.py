"""deploy/trace.sbatch, against a real Slurm with five nodes on this machine."""

import contextlib
import functools
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import tomllib
from pathlib import Path

import pytest
import stores
import tomli_w
import wind_files
from harness import BINARY, PATIENCE_S, ROOT, Cluster, GatedJob, Reference, until, write_drifters, write_job
from other_formats import exact_winds
from ports import free_ports

CONFIGURATION = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={ports[0]}
SlurmUser=root
AuthInfo=socket={folder}/munge.sock
StateSaveLocation={folder}/state
SlurmdSpoolDir={folder}/spool-%n
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/%n.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SlurmdParameters=config_overrides
ReturnToService=2
NodeName=n[1-4] NodeHostname={host} NodeAddr=127.0.0.1 Port=[{ports[1]}-{ports[4]}] CPUs=1
NodeName=large NodeHostname={host} NodeAddr=127.0.0.1 Port={ports[5]} CPUs=128
PartitionName=all Nodes=n[1-4] Default=YES
PartitionName=large Nodes=large
"""


@pytest.fixture
def slurm():
    """Runs one of Slurm's commands, and returns what it prints."""
    if os.geteuid() != 0 or not shutil.which("slurmctld"):
        pytest.skip("needs Slurm, and to be root")
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as daemons:
        folder = Path(name)  # short, since it holds sockets
        environment = os.environ | {"SLURM_CONF": str(folder / "slurm.conf"), "TIDEWRIGHT": str(BINARY)}
        host = socket.gethostname().partition(".")[0]
        (folder / "slurm.conf").write_text(CONFIGURATION.format(host=host, folder=folder, ports=free_ports(6)))
        (folder / "key").write_bytes(os.urandom(64))
        environment["TIDEWRIGHT_PORT"] = str(free_ports(16)[0])

        def start(*line):
            daemon = daemons.enter_context(subprocess.Popen(line, env=environment, stdin=subprocess.DEVNULL))
            daemons.callback(daemon.terminate)

        def command(*line):
            done = subprocess.run(line, env=environment, capture_output=True, text=True, timeout=PATIENCE_S, check=True)
            return done.stdout.strip()

        files = {"key-file": "key", "socket": "munge.sock", "pid-file": "munge.pid", "seed-file": "seed"}
        start("munged", "-F", "-f", *(f"--{option}={folder / file}" for option, file in files.items()))
        until((folder / "munge.sock").exists, "munge is up")
        start("slurmctld", "-D")
        for node in ("n1", "n2", "n3", "n4", "large"):
            start("slurmd", "-D", "-N", node)
        until(lambda: command("sinfo", "--noheader", "--format=%D %T") == "5 idle", "Slurm's nodes are up")
        yield command
        command("scancel", "--user=root")
        until(lambda: not command("squeue", "--noheader"), "Slurm's jobs have ended")


def node_process(data):
    """The pid of the node that uses this data folder, and its parent's; or nothing."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"\0--data\0{data}\0".encode() in (process / "cmdline").read_bytes():
                return int(process.name), int((process / "stat").read_text().rpartition(")")[2].split()[1])
    return None


def test_a_job_outlives_a_crash_a_lost_task_and_its_allocation(slurm, tmp_path):
    state, out, job = tmp_path / "state", tmp_path / "out.nc", GatedJob(tmp_path)
    cluster = Cluster(state)

    def allocate(nodes):
        options = ["--parsable", f"--nodelist={nodes}", f"--output={tmp_path}/%j.out"]
        return slurm("sbatch", *options, ROOT / "deploy/trace.sbatch", state, job.file, out, "--threads", "1")

    def await_end(allocation):
        until(lambda: not slurm("squeue", "--noheader"), "the allocation has ended")
        return (tmp_path / f"{allocation}.out").read_text()

    def ready():
        return [node["host"] for node in cluster.status()["nodes"] if node["ready"]]

    first = allocate("n3,n4")
    job_id = until(lambda: (state / "job").exists() and (state / "job").read_text().strip(), "the job is submitted")
    until(lambda: cluster.status(job_id)["stored_until"] > 0, "something is stored")
    rival = tmp_path / f"{allocate('n1,n2')}.out"
    until(lambda: rival.exists() and f"--dependency=afterany:{first}" in rival.read_text(), "a rival is refused")
    slurm("scancel", first)
    await_end(first)
    assert not out.exists()

    second = allocate("n[1-4]")
    until(lambda: "[move]" in cluster.file.read_text(), "the cluster has moved")
    until(lambda: "running" in cluster("status", job_id, expect=None).stdout and len(ready()) == 4, "it has resumed")
    crashed, _ = node_process(state / "data/1")
    os.kill(crashed, signal.SIGKILL)
    until(lambda: (node_process(state / "data/1") or [crashed])[0] != crashed, "the node is started again")
    for pid in reversed(node_process(state / "data/3")):
        os.kill(pid, signal.SIGKILL)
    job.let_through()
    print(await_end(second))

    assert (state / "job").read_text().strip() == job_id
    assert job.reference().digest.encode() in subprocess.check_output(["ncdump", "-h", out])
    assert not any(node_process(state / f"data/{node}") for node in range(4))
    shutil.rmtree(state)


def test_a_users_defaults_for_squeue_do_not_hide_who_has_the_folder(slurm, tmp_path):
    holder = slurm("sbatch", "--parsable", "--nodelist=n1", "--output=/dev/null", "--wrap=sleep 600")
    until(lambda: slurm("squeue", "--noheader", "--states=running"), "the holder runs")
    (turns := tmp_path / "state/allocations").mkdir(parents=True)
    (turns / "1").symlink_to(holder)
    defaults = "--export=ALL,SQUEUE_PARTITION=large,SQUEUE_NAMES=other,TIDEWRIGHT=false"
    line = [ROOT / "deploy/trace.sbatch", turns.parent, "job.toml", "out.nc"]
    with pytest.raises(subprocess.CalledProcessError) as ended:
        slurm("sbatch", "--wait", "--nodelist=n2", defaults, f"--output={tmp_path}/told", *line)
    assert (ended.value.returncode, os.listdir(turns)) == (2, ["1"])
    assert f"Allocation {holder} is using" in (tmp_path / "told").read_text()


def trace_to_its_end(slurm, state, job, options=("--nodes=3",), for_nodes=()):
    """Returns the job's id."""
    out = state.parent / "out.nc"
    out.unlink(missing_ok=True)
    script = ROOT / "deploy/trace.sbatch"
    slurm("sbatch", *options, f"--output={state.parent}/%j.out", script, state, job, out, "--threads=1", *for_nodes)
    until(lambda: not slurm("squeue", "--noheader"), "the allocation has ended")
    assert Reference(job).digest.encode() in subprocess.check_output(["ncdump", "-h", out])
    return (state / "job").read_text()


def test_a_job_whose_file_or_physics_has_changed_is_traced_anew(slurm, tmp_path):
    state, job = tmp_path / "state", write_drifters(tmp_path, particles={"count": 50})

    trace = functools.partial(trace_to_its_end, slurm, state, job)
    first = trace()
    write_drifters(tmp_path, particles={"count": 77})
    second = trace()
    with open(tmp_path / "drifters.cpp", "a") as physics:
        physics.write("// edited\n")
    assert len({first, second, trace()}) == 3
    write_drifters(tmp_path, particles={"count": 50})
    assert trace() == first
    shutil.rmtree(state)


def test_trust_in_a_project_folder_holds_for_later_allocations_too(slurm, tmp_path):
    (project := tmp_path / "project").mkdir()
    project.chmod(0o777)
    line = [slurm, project / "state", write_job(tmp_path), ["--nodes=2"], ["--trust-parents"]]
    assert trace_to_its_end(*line) == trace_to_its_end(*line)
    shutil.rmtree(project)


def test_the_task_that_runs_the_only_member_of_etcd_is_started_again(slurm, tmp_path):
    state, out, job = tmp_path / "state", tmp_path / "out.nc", GatedJob(tmp_path)
    line = [ROOT / "deploy/trace.sbatch", state, job.file, out, "--threads", "1"]
    slurm("sbatch", "--nodes=2", f"--output={tmp_path}/told", *line)
    until((state / "job").exists, "the job is submitted")
    for pid in reversed(node_process(state / "data/0")):
        os.kill(pid, signal.SIGKILL)
    job.let_through()
    until(lambda: not slurm("squeue", "--noheader"), "the allocation has ended")
    print((tmp_path / "told").read_text())
    assert job.reference().digest.encode() in subprocess.check_output(["ncdump", "-h", out])
    shutil.rmtree(state)


def wrapped(folder, script):
    """Options of `sbatch` that put a shell script in the place of the program, which it knows as $real."""
    (folder / "wrapper").write_text(f"#!/bin/sh\nreal={BINARY}\n{script}\nexec $real \"$@\"\n")
    (folder / "wrapper").chmod(0o755)
    return ["--nodes=2", f"--export=ALL,TIDEWRIGHT={folder}/wrapper"]


def test_a_job_that_was_taken_as_its_allocation_ended_is_not_submitted_again(slurm, tmp_path):
    state, job = tmp_path / "state", write_job(tmp_path)
    options = wrapped(tmp_path, f'[ "$1" = submit ] && $real "$@" >{tmp_path}/id && exit 143')
    slurm("sbatch", *options, f"--output={tmp_path}/%j.out", ROOT / "deploy/trace.sbatch", state, job, tmp_path / "out.nc")
    until(lambda: not slurm("squeue", "--noheader"), "the allocation has ended")
    assert trace_to_its_end(slurm, state, job) == (tmp_path / "id").read_text()
    shutil.rmtree(state)


def test_a_job_that_was_edited_just_as_it_was_submitted_is_not_taken_for_the_first(slurm, tmp_path):
    state, job = tmp_path / "state", write_job(tmp_path)
    shutil.copy(write_job(tmp_path, particles={"count": 7}), tmp_path / "edited")
    write_job(tmp_path)
    options = wrapped(tmp_path, f'[ "$1" = submit ] && cp {tmp_path}/edited {job} && $real "$@" >{tmp_path}/id && exit 143')
    slurm("sbatch", *options, f"--output={tmp_path}/%j.out", ROOT / "deploy/trace.sbatch", state, job, tmp_path / "out.nc")
    until(lambda: not slurm("squeue", "--noheader"), "the allocation has ended")
    edited = (tmp_path / "id").read_text()
    assert trace_to_its_end(slurm, state, write_job(tmp_path)) != edited
    assert trace_to_its_end(slurm, state, write_job(tmp_path, particles={"count": 7})) == edited
    shutil.rmtree(state)


def test_a_job_that_goes_on_from_another_waits_for_a_late_machine(slurm, tmp_path):
    state = tmp_path / "state"
    earlier = trace_to_its_end(slurm, state, write_job(tmp_path), ["--nodes=4"]).strip()
    job = write_job(tmp_path, time={"start": 2.0, "end": 3.0}, particles={"from": earlier, "count": None, "seed": None})
    _, program = wrapped(
        tmp_path,
        f'[ "$1 $SLURMD_NODENAME" = "node n4" ] && sleep 66 && touch {tmp_path}/came\n'
        f'[ "$1" = forget -o "$1" = fingerprint ] && [ ! -e {tmp_path}/came ] && touch {tmp_path}/went_on',
    )
    out = tmp_path / "later.nc"
    slurm("sbatch", "--nodes=4", program, f"--output={tmp_path}/told", ROOT / "deploy/trace.sbatch", state, job, out, "--threads", "1")
    until(lambda: not slurm("squeue", "--noheader"), "the allocation has ended")
    told = (tmp_path / "told").read_text()
    assert out.exists() and "disks have reported" in told, told
    assert not (tmp_path / "went_on").exists(), "a late folder may have all that there is of a job"
    shutil.rmtree(state)


def test_only_a_folder_that_was_removed_is_forgotten(slurm, tmp_path):
    state, job = tmp_path / "state", write_job(tmp_path)
    first = trace_to_its_end(slurm, state, job)
    (removed,) = state.glob("data/2/*.disk")
    shutil.rmtree(removed.parent)
    options = wrapped(tmp_path, f'[ "$1" = forget ] && echo "$2" >>{tmp_path}/forgotten')
    assert trace_to_its_end(slurm, state, job, options) == first
    assert set((tmp_path / "forgotten").read_text().split()) == {removed.name[:16]}
    shutil.rmtree(state)


def test_a_lost_job_is_traced_anew_though_the_cluster_cannot_tell_at_first(slurm, tmp_path):
    state, job = tmp_path / "state", write_job(tmp_path)
    first = trace_to_its_end(slurm, state, job, ["--nodes=2"])
    shutil.rmtree(state / "data")
    options = wrapped(tmp_path, f'[ "$1 $3" = "status {first.strip()}" ] && mkdir {tmp_path}/asked && exit 1')
    assert trace_to_its_end(slurm, state, job, options) != first
    shutil.rmtree(state)


def test_a_job_that_the_cluster_no_longer_has_is_traced_anew(slurm, tmp_path):
    state, job = tmp_path / "state", write_drifters(tmp_path, particles={"count": 50})
    first = trace_to_its_end(slurm, state, job)
    shutil.rmtree(state / "data")
    second = trace_to_its_end(slurm, state, job)
    assert first != second == trace_to_its_end(slurm, state, job)
    shutil.rmtree(state)


def test_wind_from_a_server_that_gives_no_stamp_is_traced_anew_each_time(slurm, tmp_path):
    with stores.unreliable(tmp_path) as server:
        server.gives_etags = False
        job = wind_files.write_job(tmp_path, exact_winds(), files=[f"{server.url}/w.nc"])
        for seed in (1, 2):
            wind_files.write(tmp_path / "w.nc", exact_winds(seed=seed), format="NETCDF3_64BIT_OFFSET")
            trace_to_its_end(slurm, tmp_path / "state", job)
    shutil.rmtree(tmp_path / "state")


def test_variables_may_be_given_to_sbatch_by_name(slurm, tmp_path):
    job = write_drifters(tmp_path, particles={"count": 50})
    trace_to_its_end(slurm, tmp_path / "state", job, ["--nodes=3", "--export=TIDEWRIGHT,TIDEWRIGHT_PORT,SLURM_CONF,PATH"])
    shutil.rmtree(tmp_path / "state")


def test_a_count_of_tasks_starts_no_more_nodes(slurm, tmp_path):
    counted = tmp_path / "counted"
    counted.write_text(f'#!/bin/sh\n[ "$1" = node ] && echo $SLURMD_NODENAME >>{tmp_path}/starts\nexec {BINARY} "$@"\n')
    counted.chmod(0o755)
    options = ["--nodes=3", "--ntasks=8", "--overcommit", f"--export=ALL,TIDEWRIGHT={counted}"]
    trace_to_its_end(slurm, tmp_path / "state", write_drifters(tmp_path, particles={"count": 50}), options)
    assert sorted((tmp_path / "starts").read_text().split()) == ["n1", "n2", "n3"]
    shutil.rmtree(tmp_path / "state")


def test_a_large_machine_is_filled_with_nodes_that_share_its_cores_and_memory(slurm, tmp_path):
    noted = tmp_path / "noted"
    noted.write_text(f'#!/bin/sh\n[ "$1" = node ] && echo "$@" >>{tmp_path}/starts\nexec {BINARY} "$@"\n')
    noted.chmod(0o755)
    job, out = write_job(tmp_path), tmp_path / "out.nc"
    options = ["--partition=large", f"--export=ALL,TIDEWRIGHT={noted}", f"--output={tmp_path}/%j.out"]
    slurm("sbatch", *options, ROOT / "deploy/trace.sbatch", tmp_path / "state", job, out)
    until(lambda: not slurm("squeue", "--noheader"), "the allocation has ended")
    assert Reference(job).digest.encode() in subprocess.check_output(["ncdump", "-h", out])
    assert re.findall(r"--nodes-here (\d+) --threads (\d+)", (tmp_path / "starts").read_text()) == [("16", "8")] * 16
    shutil.rmtree(tmp_path / "state")


def test_results_on_the_machines_own_disks_need_the_same_machines(slurm, tmp_path):
    state, job = tmp_path / "state", write_job(tmp_path)
    own = f"--export=ALL,TIDEWRIGHT_DATA={state}/own"
    first = trace_to_its_end(slurm, state, job, [own, "--nodelist=n1,n2"])
    line = [ROOT / "deploy/trace.sbatch", state, job, tmp_path / "out.nc"]
    slurm("sbatch", own, "--nodelist=n2,n3", f"--output={tmp_path}/refusal", *line)
    until(lambda: not slurm("squeue", "--noheader"), "the allocation has ended")
    assert "--nodelist=n1,n2" in (tmp_path / "refusal").read_text()
    assert trace_to_its_end(slurm, state, job, [own, "--nodelist=n1,n2"]) == first
    shutil.rmtree(state)


@pytest.mark.parametrize("lost", ["data/0", "data/*/*.seeds"])
def test_a_job_is_traced_anew_only_if_every_copy_of_its_seeds_is_lost(slurm, tmp_path, lost):
    state, job = tmp_path / "state", GatedJob(tmp_path)
    (tmp_path / "seeds.csv").write_text("x,y,z\n" + "0.5,0.5,0\n" * 500)
    text = tomllib.loads(job.file.read_text()) | {"particles": {"file": "seeds.csv"}}
    job.file.write_text(tomli_w.dumps(text))
    line = [ROOT / "deploy/trace.sbatch", state, job.file, tmp_path / "out.nc", "--threads", "1"]
    allocation = slurm("sbatch", "--parsable", "--nodes=2", f"--output={tmp_path}/%j.out", *line)
    first = until(lambda: (state / "job").exists() and (state / "job").read_text().strip(), "the job is submitted")
    until(lambda: Cluster(state).status(first)["stored_until"] > 0 and list(state.glob("data/1/*.job")), "it is kept")
    slurm("scancel", allocation)
    until(lambda: not slurm("squeue", "--noheader"), "the allocation has ended")
    for path in list(state.glob(lost)):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    job.let_through()
    assert (trace_to_its_end(slurm, state, job.file, ["--nodes=2"]).strip() == first) == (lost == "data/0")
    shutil.rmtree(state)


@pytest.mark.parametrize("command", ["cancel", "delete"])
def test_the_nodes_stay_until_the_end_of_their_job_is_confirmed(slurm, tmp_path, command):
    state, job = tmp_path / "state", GatedJob(tmp_path)
    slurm("sbatch", "--nodes=3", f"--output={tmp_path}/%j.out", ROOT / "deploy/trace.sbatch", state, job.file, tmp_path / "out.nc", "--threads", "1")
    job_id = until(lambda: (state / "job").exists() and (state / "job").read_text().strip(), "the job is submitted")
    until(lambda: Cluster(state).status(job_id)["stored_until"] > 0, "it is under way")
    Cluster(state)(command, job_id)
    until(lambda: not slurm("squeue", "--noheader"), "the allocation has ended")
    shutil.rmtree(state)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to give a file away")
@pytest.mark.parametrize("part", ["", "cluster.toml", "allocations"])
def test_a_state_of_another_user_is_refused(tmp_path, part):
    (tmp_path / "allocations").mkdir()
    (tmp_path / "cluster.toml").touch()
    os.chown(tmp_path / part, 65534, 65534)
    line = ["bash", ROOT / "deploy/trace.sbatch", tmp_path, "job.toml", "out.nc"]
    ended = subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    assert ended.returncode == 2 and "belongs to another user" in ended.stderr, ended.stderr


def test_a_python_physics_job_replaces_its_own_output_and_no_other_file_unasked(slurm, tmp_path):
    (tmp_path / "still.py").write_text("import tidewright as tw\n@tw.physics\ndef still(p, field, dt):\n    pass\n")
    state, out = tmp_path / "state", tmp_path / "out.nc"

    def is_written(count, *flags):
        job = write_job(tmp_path, particles={"count": count}, physics={"source": "still.py"})
        before = out.exists() and out.stat().st_mtime_ns
        options = ["--nodes=2", f"--output={tmp_path}/told"]
        slurm("sbatch", *options, ROOT / "deploy/trace.sbatch", state, job, out, *flags, "--threads", "1")
        until(lambda: not slurm("squeue", "--noheader"), "the allocation has ended")
        return out.stat().st_mtime_ns != before

    assert is_written(5) and is_written(5)
    assert not is_written(7) and "--overwrite" in (tmp_path / "told").read_text()
    assert is_written(7, "--overwrite")
    out.write_text("a table")
    assert not is_written(7) and "own input" in (tmp_path / "told").read_text()
    shutil.rmtree(state)
