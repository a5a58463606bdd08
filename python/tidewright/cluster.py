"""Clusters and their jobs: one method for each command."""

import contextlib
import json
import os
import re
import tempfile
import warnings
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

import numpy.typing as npt
import tomli_w
import xarray as xr

from . import results
from .command import BadInput, StrPath, TidewrightError, run
from .exports import load_dataset
from .job_file import JobSpec, changed, job_file, times_flux
from .language.conditions import Condition, compile_condition
from .selections import Selection, Times, options_for, several

BAR_FORMAT = "{l_bar}{bar}| {elapsed}<{remaining}{postfix}"


def progress_bar(**options: Any) -> Any:
    with warnings.catch_warnings(action="ignore"):  # that a notebook without widgets gets a plain one
        from tqdm.auto import tqdm

        return tqdm(total=1, bar_format=BAR_FORMAT, **options)


def _options(**given: object) -> list[str]:
    return [f"--{name.rstrip('_').replace('_', '-')}={value}" for name, value in given.items() if value is not None]


def _ids(ids: range | None) -> str | None:
    if not isinstance(ids, range | None):
        raise BadInput("ids: give a range, such as range(10)")
    if ids is not None and ids.step != 1:
        raise BadInput(f"ids: {ids} has gaps; give a range with a step of 1")
    return None if ids is None else f"{ids.start}:{ids.stop}"


def _grid_options(name: str, quantity: str, molar_mass: float | None, **only: float | str | None) -> list[str]:
    return ["--as", quantity.replace("_", "-"), *_options(grid=name, molar_mass=molar_mass, **only)]


def _loaded(write: Callable[[Path], object]) -> xr.Dataset:
    with tempfile.TemporaryDirectory() as folder:
        write(out := Path(folder, "grid.nc"))
        return load_dataset(out)


class Cluster:
    """A running cluster, found through its cluster file or $TIDEWRIGHT_CLUSTER."""

    def __init__(self, cluster_file: StrPath | None = None) -> None:
        found = cluster_file or os.environ.get("TIDEWRIGHT_CLUSTER")
        if not found:
            raise BadInput("no cluster: give its cluster file, set TIDEWRIGHT_CLUSTER, or use Cluster.start()")
        self.file = Path(found).expanduser().absolute()
        self._started_here = False

    @classmethod
    def start(
        cls,
        folder: StrPath,
        nodes: int | None = None,
        *,
        threads: int | None = None,
        field_memory: str | None = None,
        cache_disk: str | None = None,
    ) -> Self:
        """Starts a cluster on this machine, or restarts the one in that folder with its jobs.

        It runs until stop(), or the end of a `with` block.
        """
        sizes = _options(field_memory=field_memory, cache_disk=cache_disk)
        run("up", *_options(dir=folder, nodes=nodes, threads=threads), *sizes)
        cluster = cls(Path(folder, "cluster.toml"))
        cluster._started_here = True
        return cluster

    def stop(self) -> None:
        """Stops a cluster on this machine, and keeps its data."""
        run("down", "--dir", self.file.parent)

    def is_local(self) -> bool:
        """Whether `tidewright up` or start() made it, so that its nodes see this machine's files."""
        return (self.file.parent / "nodes/0").is_dir()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._started_here:
            self.stop()

    def __repr__(self) -> str:
        return f"Cluster({str(self.file)!r})"

    def submit(
        self,
        job: JobSpec,
        changes: Mapping[str, Any] | None = None,
        *,
        seeds: Any = None,
        release: npt.ArrayLike | None = None,
        priority: int | None = None,
        key: str | None = None,
    ) -> "Job":
        """Checks a job file, or a dict of the same shape, and returns once the job is durable.

        `changes` is like --set: {"particles.count": 1000}. `seeds` has a row of x, y, z for each
        particle, and replaces the job's own seeding. `release` has a time for each seed.
        A job with a higher `priority` than others starts at once, with most of the cores.
        With a `key` it is safe to repeat: it returns the job that has that key, and refuses if that one differs.
        """
        with job_file(job, changes, seeds, release) as path:
            options = _options(priority=priority, key=key)
            return Job(self, run("submit", path, "--cluster", self.file, *options).strip())

    def status(self) -> dict[str, Any]:
        """What `tidewright status --json` prints."""
        return dict(json.loads(run("status", "--json", "--cluster", self.file)))

    def jobs(self) -> list["Job"]:
        """All that are not deleted, the oldest first. status()["jobs"] has their names and states."""
        status = self.status()
        if status["jobs_doubt"]:
            raise TidewrightError(f"the cluster may not know all its jobs just now: {status['jobs_doubt']}")
        return [Job(self, each["id"]) for each in status["jobs"]]

    def job(self, job_id: str) -> "Job":
        """A job that was submitted earlier."""
        job = Job(self, job_id)
        job.status()  # an unknown id is reported here and now
        return job

    def backup(self, place: StrPath, jobs: "Job | str | Iterable[Job | str] | None" = None) -> list["Job"]:
        """Copies done jobs, by default all, to a folder, s3:// or gs://, as far as it lacks them. Returns those jobs."""
        return list(self._copy("backup", place, jobs).values())

    def restore(self, place: StrPath, jobs: "Job | str | Iterable[Job | str] | None" = None) -> dict[str, "Job"]:
        """Brings in a back-up's jobs, by default all. Returns them, done, by their ids in the back-up.

        Each gets a new id, unless the cluster still has it.
        """
        return self._copy("restore", place, jobs)

    def _copy(self, command: str, place: StrPath, jobs: "Job | str | Iterable[Job | str] | None") -> dict[str, "Job"]:
        given = [jobs] if isinstance(jobs, Job | str) else jobs
        ids = [job.id if isinstance(job, Job) else job for job in given or ()]
        if given is not None and not ids:
            return {}
        said = run(command, "--cluster", self.file, "--", os.path.expanduser(place), *ids)
        return {old: Job(self, new or old) for old, new in re.findall(r"^(\w{16}) .*?(?: as (\w{16}))?$", said, re.M)}


@dataclass(frozen=True)
class Job:
    cluster: Cluster
    id: str

    def status(self) -> dict[str, Any]:
        """What `tidewright status ID --json` prints."""
        return dict(json.loads(run(*self._command("status"), "--json")))

    def wait(self, timeout: float | None = None, *, progress: bool = True) -> Self:
        """Returns once the job is done. Raises if it fails, is cancelled, or takes over `timeout` seconds."""
        command = [*self._command("wait"), *_options(timeout=timeout)]
        if not progress:
            run(*command)
            return self
        with progress_bar(desc=self.id) as bar:

            def show() -> None:
                with contextlib.suppress(TidewrightError):  # `wait` outlasts an outage, and so must this
                    status = self.status()
                    bar.n = status["share_stepped"]
                    left = status["seconds_left"]  # the bar's own guess knows of no queue, pause or earlier start
                    bar.bar_format = BAR_FORMAT.replace("{remaining}", bar.format_interval(left) if left else "?")
                    bar.set_postfix_str(": ".join(filter(None, (status["state"], status["reason"]))))

            run(*command, meanwhile=show)
            show()
        return self

    def dataset(
        self,
        *,
        trajectory: int | slice | Iterable[int] | None = None,
        member: int | Iterable[int] | None = None,
        time: Times | None = None,
        variables: str | Iterable[str] | None = None,
        # Gives the prefixes of a job that is not done. Off, so that nobody takes them for the result. Turn it on to
        # look at a running or failed job. No gain was measured. See
        # journal/bugs/bug-promises-11-complete-dataset-with-prefixes.md.
        partial: bool = False,
        chunks: Mapping[str, int] | None = None,
    ) -> xr.Dataset:
        """The trajectories, as an export would hold them, fetched only when their values are used.

        `trajectory` selects by number, and `member` by ensemble member. `time` keeps the records at one
        time, in a slice with both its ends, or in a list of those. `variables` keeps only some of the recorded
        ones. A job that is not done needs `partial`: its prefixes are copied to a temporary file at once, so
        that all variables agree. `chunks` makes dask arrays.
        Call .load() on what you want to keep after the cluster has stopped.
        """
        time, variables = several(time), several(variables)
        return results.job_dataset(
            lambda out, ids, prefixes: self.export(out, ids=ids, time=time, variables=variables, partial=prefixes),
            self.status(),
            partial,
            Selection(trajectory, member, time, variables),
            chunks,
        )

    def scan(
        self,
        condition: Condition | Callable[..., object] | StrPath,
        *,
        trajectory: int | slice | Iterable[int] | None = None,
        member: int | Iterable[int] | None = None,
        time: Times | None = None,
        variables: str | Iterable[str] | None = None,
        partial: bool = False,  # as in dataset()
    ) -> xr.Dataset:
        """The trajectories that meet a condition, each with its first record that does, in memory.

        The nodes give each record of a trajectory in turn to `condition`, such as lambda p: p.lat < 0.
        The other arguments are as in dataset(), and `time` hides the other records from the condition.
        """
        ids = None if trajectory is None else Selection(trajectory).numbers(self.status()["trajectories"], 1)
        with tempfile.TemporaryDirectory() as folder, self._selecting(ids, member, time, variables) as selecting:
            if not isinstance(condition, str | os.PathLike):
                recorded = results.recorded_in(lambda out, one, _: self.export(out, ids=one, partial=partial), partial)
                Path(folder, "condition.json").write_text(compile_condition(condition, recorded), encoding="utf-8")
                condition = Path(folder, "condition.json")
            out = Path(folder, "matches.nc")
            run(*self._command("scan"), "-o", out, *selecting, *["--partial"] * partial, "--", condition)
            return load_dataset(out).isel(obs=0)

    def grid(
        self,
        name: str,
        quantity: str = "sum",
        *,
        molar_mass: float | None = None,
        exceeds: float | None = None,
        member: int | None = None,
        class_: int | None = None,
        weight_is: str | None = None,
        class_is: str | None = None,
        from_records: Mapping[str, Any] | None = None,
        times: Any = None,
        partial: bool = False,  # as in dataset()
    ) -> xr.Dataset:
        """A [[grid]] of a job that is done, in memory: its sum, concentration, mixing_ratio, deposition or footprint.

        With `exceeds`, it also has the share of members over that limit.
        `times` multiplies a footprint by a flux map, given as a release's `flux`, or by a dict of those by name.
        With `partial`, a job that is not done gives the time bins that are complete.
        With `from_records`, which has the keys of a [[grid]], the nodes make a new one from the stored records.
        """
        options: dict[str, Any] = {"molar_mass": molar_mass, "member": member, "weight_is": weight_is}
        options |= {"exceeds": exceeds, "class_": class_, "class_is": class_is, "times": times, "partial": partial}
        return _loaded(lambda out: self.export_grid(out, name, quantity, from_records=from_records, **options))

    def sample(self, name: str, *, molar_mass: float | None = None, member: int | None = None, partial: bool = False) -> xr.Dataset:
        """A [[sample]] of a job that is done, in memory: its mixing ratios and particles, by member and row."""
        return self.grid(name, molar_mass=molar_mass, member=member, partial=partial)

    def export_grid(
        self,
        out: StrPath,
        name: str,
        quantity: str = "sum",
        *,
        molar_mass: float | None = None,
        exceeds: float | None = None,
        member: int | None = None,
        class_: int | None = None,
        weight_is: str | None = None,
        class_is: str | None = None,
        from_records: Mapping[str, Any] | None = None,
        times: Any = None,
        partial: bool = False,
        overwrite: bool = False,  # as in export()
    ) -> Path | str:
        """Writes what grid() gives as .nc or .zarr, or its cells that are not zero as .parquet."""
        options = _grid_options(name, quantity, molar_mass, member=member, weight_is=weight_is, class_is=class_is)
        options += _options(class_=class_, exceeds=exceeds) + ["--partial"] * partial
        with tempfile.TemporaryDirectory() as folder, times_flux(times) as multiplying:
            if from_records is not None:
                keys = changed(from_records, {"name": name})
                (file := Path(folder, "from_records")).write_text(tomli_w.dumps({"grid": [keys]}), "utf-8")
                options += _options(from_records=file)
            return self._export(out, overwrite, *options, *multiplying)

    # `partial` is as in dataset(). With `parallel` the client used 0.1 CPU seconds and not about 5, for 773 MB. It is
    # off since it needs a shared folder: turn it on for a store too large for one client. See journal/exports.md.
    def export(
        self,
        out: StrPath,
        *,
        ids: int | Iterable[int] | None = None,
        member: int | Iterable[int] | None = None,
        time: Times | None = None,
        variables: str | Iterable[str] | None = None,
        partial: bool = False,
        parallel: bool = False,
        overwrite: bool = False,  # off, since `out` may be an input: journal/outputs-and-inputs.md
    ) -> Path | str:
        """Writes .nc, .zarr or .parquet, and returns its path, or its URL if that is of s3:// or gs://.

        With `parallel`, the nodes write a Zarr store into a bucket, or a folder that they share.
        """
        flags = ["--partial"] * partial + ["--parallel"] * parallel
        with self._selecting(ids, member, time, variables) as selecting:
            return self._export(out, overwrite, *selecting, *flags)

    def verify(self) -> None:
        """Raises unless every piece is intact on two nodes."""
        run(*self._command("verify"))

    def cancel(self) -> None:
        run(*self._command("cancel"))

    def delete(self) -> None:
        """Frees the job's storage."""
        run(*self._command("delete"))

    def _export(self, out: StrPath, overwrite: bool, *options: str) -> Path | str:
        out = os.path.expanduser(out)
        try:
            run(*self._command("export"), "-o", out, *options, *["--overwrite"] * bool(overwrite))
        except BadInput as error:
            message = str(error).replace("give --overwrite", "give overwrite=True")
            raise BadInput(re.sub(r"--class(?![-\w])", "class_=", message)) from None
        except TidewrightError as error:
            raise type(error)(str(error).replace("with --partial", "with partial=True")) from None
        return out if out.startswith(("s3://", "gs://")) else Path(out)

    def _selecting(self, ids: Any, member: Any, time: Any, variables: Any) -> contextlib.AbstractContextManager[list[str]]:
        def members() -> int:
            return results.members_in(lambda out, one, _: self.export(out, ids=one, variables=[], partial=True))

        return options_for(ids, member, time, variables, lambda: self.status()["trajectories"], members)

    def _command(self, name: str) -> list[object]:
        return [name, self.id, "--cluster", self.cluster.file]


def reference(
    job: JobSpec,
    changes: Mapping[str, Any] | None = None,
    *,
    seeds: Any = None,
    release: npt.ArrayLike | None = None,
    ids: range | None = None,
) -> xr.Dataset:
    """The single-machine run, which needs no cluster, in memory. The arguments are Cluster.submit's."""
    with job_file(job, changes, seeds, release) as path, tempfile.TemporaryDirectory() as folder:
        out = Path(folder, "reference.nc")
        run("reference", path, "-o", out, *_options(ids=_ids(ids)))
        return load_dataset(out)


def reference_grid(
    job: JobSpec,
    name: str,
    quantity: str = "sum",
    *,
    changes: Mapping[str, Any] | None = None,
    molar_mass: float | None = None,
    exceeds: float | None = None,
    member: int | None = None,
    times: Any = None,
) -> xr.Dataset:
    """Job.grid() of the single-machine run."""
    options = _grid_options(name, quantity, molar_mass, member=member, exceeds=exceeds)
    with times_flux(times) as multiplying, job_file(job, changes, None, None) as path:
        return _loaded(lambda out: run("reference", path, "-o", out, *options, *multiplying))
