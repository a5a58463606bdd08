"""tw.trace: a whole job in one call."""

import contextlib
import difflib
import numbers
import re
import subprocess
import tempfile
import warnings
from collections.abc import Collection, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

from .cluster import Cluster, Job, progress_bar
from .command import BadInput, StrPath, TidewrightError, run, started
from .exports import LargeInteger, load_dataset, open_dataset, write_last_records
from .fields import field_section, holds_datasets
from .headers import field_keys
from .inputs import arrays_in, check_output, note_sources
from .job_file import changed, in_own_words, starting_values, take_physics, times_flux, write_job
from .language.edits import refuse_edited_modules
from .language.loading import load, python_file
from .language.physics import Physics
from .language.plain import Conversation
from .language.program import compile_physics, variables_in, with_called_units
from .piped import read_records
from .seeds import ALIASES, Columns, columns_of, first_release, floats_in, with_pythons_remedies
from .times import bare, is_duration, seconds_in

_VERTICAL = ["levels", "half_levels", "surface_pressure", "temperature", "ground_height"]
_GRID_OPTIONS = {"quantity": "--as", "molar_mass": "--molar-mass", "exceeds": "--exceeds"}
_ONE_GRID = "grid: give one dict, since the result is that grid; for several, use Cluster.submit and Job.grid"
_LOADED_BYTES_MAX = 2 << 30
_SUBMIT_GRACE_S = 10


def trace(
    physics: Any,
    field: Any,
    seeds: Any = None,
    *,
    step: Any,
    start: Any = None,
    end: Any = None,
    runtime: Any = None,
    record_every: Any = None,
    releases: Sequence[Mapping[str, Any]] = (),
    continue_from: StrPath | Job | xr.Dataset | None = None,
    grid: Mapping[str, Any] | None = None,
    sample: Mapping[str, Any] | None = None,
    parameters: Mapping[str, Any] | None = None,
    changes: Mapping[str, Any] | None = None,
    cluster: Cluster | StrPath | None = None,
    threads: int | None = None,
    out: StrPath | None = None,
    overwrite: bool = False,  # off, since `out` may be where the arguments came from: journal/outputs-and-inputs.md
    scratch: StrPath | None = None,
    progress: bool = True,
    # Python itself runs the physics, so print and breakpoint() work. Off, since each step then goes through a pipe; by
    # how much that is slower was not measured. `debug` turns it on, for a few particles. See journal/python-physics.md.
    plain: bool = False,
    **more: Any,
) -> xr.Dataset:
    """Traces particles on all of this machine's cores, or on a cluster. docs/python.md has every argument.

    physics   a function under @tw.physics, a list of them, tw.rk4, or the path of a .py or .cpp file
    field     an xarray.Dataset, a file, a pattern or a list of files; or a dict like a job file's [field]
    seeds     a DataFrame, a dict of arrays, or rows of x, y, z. Or give lon=, lat=, z=, time= and the physics'
              keywords as arguments; or count= and region=
    """
    arrays = list(arrays_in([field, seeds, more, releases, continue_from, grid, sample, parameters, changes]))
    # Changes to the physics and the field come first, since those are compiled and written before the job is.
    early = {key: value for key, value in (changes or {}).items() if _comes_first(key)}
    changes = {key: value for key, value in (changes or {}).items() if key not in early}
    given = changed({"physics": _physics_section(physics, parameters)}, early)
    python, source = take_physics(given), given["physics"].get("source", "")
    parameters = given["physics"].get("parameters")
    if python_file(source):
        python = load(source := str(Path(source).absolute()))
        refuse_edited_modules(source, python, parameters or {})
    keywords = python.keywords() if python else starting_values(given, seeds, Path.cwd())
    if plain and (cluster or not python):
        raise BadInput("plain: it runs a Python function in this process; give one, and no cluster")
    if grid is not None and not isinstance(grid, Mapping):
        raise BadInput(_ONE_GRID)
    if sample is not None and (grid is not None or not isinstance(sample, Mapping)):
        raise BadInput("sample: give one dict and no grid, since the result is that sample; for more, use Cluster.submit")
    summed = [f"--sample={sample.get('name', 'samples')}"] if sample is not None else _grid_flags(grid)
    if (end is None) == (runtime is None):
        raise BadInput('give either `runtime` or `end`, as in runtime="30d"')
    sections, values = _sorted(more, keywords, has_seeds=seeds is not None or bool(ALIASES.keys() & more.keys()))
    columns = columns_of(seeds, values, keywords) if seeds is not None or values else None
    placed_by_the_job = releases or continue_from is not None or {"count", "region"} & sections["particles"].keys()
    if columns and (releases or continue_from is not None):
        raise BadInput("seeds: `releases` or `continue_from` places the particles too; leave out one or the other")
    if bool(columns) == bool(placed_by_the_job):
        raise BadInput("give either seeds, or lon= and lat=, or else count= and perhaps region=")
    if columns and (replaced := changes.keys() & {"particles.count", "particles.region", "particles.file"}):
        raise BadInput(f"changes: the seeds take the place of {min(replaced)}; leave out one or the other")
    if start is None and columns and "time" in columns:  # the run begins with the first release
        backward = any(_is_negative(duration) for duration in (step, runtime))
        start = first_release(columns["time"], end, backward)
    out = out and Path(out).expanduser()
    if cluster is not None and not isinstance(cluster, Cluster):
        cluster = Cluster(cluster)
    if cluster and holds_datasets(field) and scratch is None and not cluster.is_local():
        raise BadInput("scratch: the nodes read a Dataset from a file; name a folder that they share, or give files")

    if out and Path(out).suffix == ".parquet":
        raise BadInput("out: the result is opened as a Dataset; end the name with .nc or .zarr")
    if out:
        check_output(out, overwrite, arrays)

    with tempfile.TemporaryDirectory(prefix="tidewright-", dir=scratch) as name:
        path = Path(name, "job.toml").absolute()
        if plain and python:
            python = with_called_units(python, parameters or {})
        program = _program(python, parameters or {}, columns, plain) if python else None
        whole = _without_printing(python, parameters or {}) if plain and python else program
        read = variables_in(whole) if whole else []
        if str(given["physics"].get("name")) == "atmosphere":
            read = [each for each in (parameters or {}).values() if isinstance(each, str)]  # its texts are variables
        earlier, flags = _earlier(continue_from, cluster, path.with_name("earlier.nc"))
        options = sections["field"] | given.get("field", {})
        if holds_datasets(field):  # its times are written by their units
            units = {key.removeprefix("field."): changes[key] for key in changes if key.startswith("field.units.")}
            options = changed(options, units) if units else options
        with _in_own_words(path):
            section = field_section(field, options, read, path.parent)
        job: dict[str, Any] = {
            "name": python.__name__ if python else Path(source or given["physics"].get("name", "job")).stem,
            "field": section,
            "time": {"start": start, "end": end, "runtime": runtime, "step": step, "record_every": record_every},
            "particles": sections["particles"]
            | given.get("particles", {})
            | {"from": earlier, "dropped": columns and path.with_name("dropped.txt")},
            "release": list(releases) or None,
            "grid": grid and [{"name": "grid"} | {key: grid[key] for key in grid if key not in (*_GRID_OPTIONS, "times")}],
            "sample": None if sample is None else [{"name": "samples", **sample}],
            "physics": given["physics"],
        }
        with times_flux((grid or {}).get("times")) as multiplying, _in_own_words(path):
            job, summed = changed(job, changes), summed + multiplying
            if not cluster and isinstance(grids := job.get("grid"), list) and len(grids) > bool(grid):
                raise BadInput(_ONE_GRID)
            note_sources(job, arrays)
            write_job(path, job, whole or program, columns, Path.cwd(), seeds, python)
            if cluster:
                dataset = _on_a_cluster(cluster, path, out, overwrite, progress, summed)
            else:
                talk = Conversation(python, parameters or {}) if plain and python else None
                dataset = _here(path, out, threads, progress, talk, summed, flags + _replacing(overwrite))
        if columns and not summed and job["particles"].get("outside") == "drop":
            dropped = np.array(Path(job["particles"]["dropped"]).read_text().split(), np.int64)
            kept = np.delete(np.arange(len(columns["x"])), dropped)
            name = "seed"
            while name in dataset.variables:
                name = f"recorded_{name}"
            if name != "seed":
                dataset = dataset.rename(seed=name)
            dataset = dataset.assign_coords(seed=("trajectory", np.resize(kept, dataset.sizes["trajectory"])))
    return dataset


def _keys() -> dict[str, list[str]]:
    """The arguments that are keys of a job file, by their section. Any other key goes into `changes`."""
    taken = {"files", "members", *ALIASES, *trace.__annotations__}
    return {
        "field": [key for key in field_keys() if key not in taken],
        "time": "start end runtime step record_every".split(),
        "particles": "count region release height uniform seed outside".split(),
    }


def _arguments() -> dict[str, str]:
    """By the key that each stands for."""
    return {
        **{f"{section}.{key}": key for section, keys in _keys().items() for key in keys},
        **{"field.files": "field", "field.units": "units={...}", "physics.source": "physics", "particles.file": "seeds"},
        **{"physics.parameters": "parameters", "particles.from": "continue_from"},
    }


def _earlier(given: StrPath | Job | xr.Dataset | None, cluster: Cluster | None, file: Path) -> tuple[Any, list[str]]:
    """What particles.from is to say, and the flags with which `reference` finds it."""
    if isinstance(given, xr.Dataset):
        write_last_records(given, file)
        return file, []
    if not isinstance(given, Job):
        return given, []
    if cluster and cluster.file != given.cluster.file:
        return Path(given.export(file)), []
    return given.id, [f"--cluster={given.cluster.file}"]


def _grid_flags(grid: Mapping[str, Any] | None) -> list[str]:
    if not grid:
        return []
    options = [f"{flag}={str(grid[key]).replace('_', '-')}" for key, flag in _GRID_OPTIONS.items() if grid.get(key) is not None]
    return [f"--grid={grid.get('name', 'grid')}", *options]


def _replacing(overwrite: bool) -> list[str]:
    return ["--overwrite"] if overwrite else []


def _is_negative(duration: Any) -> bool:
    duration = bare(duration)
    return str(seconds_in("step", duration) if is_duration(duration) else duration).startswith("-")


def _comes_first(key: str) -> bool:
    section, _, name = key.partition(".")
    return section == "physics" or section == "field" and name in _keys()["field"] or key == "particles.values"


def _physics_section(physics: Any, parameters: Mapping[str, Any] | None) -> dict[str, Any]:
    is_builtin = isinstance(physics, str | Path) and not Path(physics).suffix
    return {"name" if is_builtin else "source": physics, "parameters": parameters}


def _sorted(
    more: Mapping[str, Any], declared: Collection[str], has_seeds: bool
) -> tuple[dict[str, dict[str, Any]], Columns]:
    """The job's keys by their section, and the seeds' columns."""
    sections: dict[str, dict[str, Any]] = {section: {} for section in _keys()}
    values, keywords = {}, declared if has_seeds else ()
    for name, value in more.items():
        section = next((section for section, keys in _keys().items() if name in keys), None)
        if value is None:
            continue
        if name in keywords and name in _VERTICAL and not isinstance(value, str):  # those keys name variables
            section = None
        if not has_seeds and section == "field" and name in declared and isinstance(bare(value), numbers.Real):
            raise BadInput(
                f"`{name}` could mean the physics' keyword or the job's key; "
                f'give the first as tw.physics(..., {name}={value}), or the second as changes={{"field.{name}": ...}}'
            )
        if section and name in keywords and not isinstance(value, str):
            raise BadInput(
                f"`{name}` could mean the physics' keyword or the job's key; "
                f'give the first as a column of `seeds`, or the second as changes={{"{section}.{name}": ...}}'
            )
        if name == "height" and has_seeds:
            values[name] = value
        elif section:
            sections[section][name] = value
        elif name in keywords or name in ALIASES:
            values[name] = value
        else:
            known = [*keywords, *ALIASES, *(key for keys in _keys().values() for key in keys), *trace.__annotations__]
            near = [each for each in known if each.endswith(f"_{name}")] or difflib.get_close_matches(name, known, 1)
            hint = f"did you mean `{near[0]}`?" if near else f"for a starting value, declare @tw.physics({name}=0.0)"
            raise BadInput(f"tw.trace takes no `{name}`; {hint}")
    return sections, values


def _program(physics: Physics, parameters: Mapping[str, Any], columns: Columns | None, plain: bool) -> str:
    if plain:  # the tracer needs only to know the keywords
        for name, values in (columns or {}).items():
            is_whole = type(physics.keywords().get(name)) is int and values.dtype.kind in "iuO"
            if is_whole and any(x != float(x) for x in values.tolist()):
                raise BadInput(f"seeds: `{name}` has whole numbers that a double would round; give them in two parts")
        return compile_physics(Physics([], {name: (x, physics.units(name)) for name, x in physics.keywords().items()}))
    return compile_physics(physics, parameters, floats_in(columns))


def _without_printing(physics: Physics, parameters: Mapping[str, Any]) -> str | None:
    """A physics that prints cannot be compiled as it is, but it reads what it would without printing."""
    with contextlib.suppress(BadInput):
        return compile_physics(physics, parameters, skips_printing=True)
    return None


@contextlib.contextmanager
def _in_own_words(job: Path) -> Iterator[None]:
    try:
        yield
    except TidewrightError as error:
        message = re.sub(rf"{re.escape(str(job.parent))}/field-(\d+)\.nc", _dataset_name, str(error))
        message = in_own_words(message.replace(f"{job.with_name('earlier.nc')}: ", ""), job, _arguments())
        for key, flag in _GRID_OPTIONS.items():
            message = re.sub(rf"{flag}\b", f"the grid's {key}", message)
        message = re.sub("^-o ", "out: ", with_pythons_remedies(message, "time"))
        message = message.replace("give --overwrite", "give overwrite=True")
        if "is also in" in message:
            message += ". A list of files is one member; for an ensemble, give a list of lists"
        raise type(error)(message).with_traceback(error.__traceback__) from None


def _dataset_name(file: re.Match[str]) -> str:
    return "field" if file[1] == "0" else f"field[{file[1]}]"


def _here(
    job: Path,
    out: StrPath | None,
    threads: int | None,
    progress: bool,
    talk: Conversation | None,
    grid: list[str],
    flags: list[str],
) -> xr.Dataset:
    export = job.with_name("trajectories.nc") if out is None else out
    how = ["--converse"] if talk else ["--fast", "--progress", f"--threads={threads or 0}"]
    how += ["--pipe-records"] if out is None and not talk else []
    piped = None
    with progress_bar(disable=not progress or bool(talk)) as bar:
        with started("reference", job, "-o", export, *how, *grid, *flags) as process:
            assert process.stdin and process.stdout
            if talk:
                talk.serve(process.stdout, process.stdin)
            else:
                with open(process.stdout.fileno(), "rb", closefd=False) as pipe:
                    piped = read_records(pipe, lambda share: bar.update(min(share, 1) - bar.n))
        bar.update(1 - bar.n)
    dataset = load_dataset(export, piped) if out is None else open_dataset(export)
    return dataset if grid else _with_warning(dataset)


def _opened(export: StrPath, in_memory: bool) -> xr.Dataset:
    return load_dataset(export) if in_memory else open_dataset(export)


def _submitted(cluster: Cluster, path: Path) -> Job:
    """An interrupt may come when the job is durable, but its id not yet known. So it waits a little for that."""
    with started("submit", path, "--cluster", cluster.file, apart=True) as process:
        try:
            job_id = process.communicate()[0].strip()
        except KeyboardInterrupt:
            with contextlib.suppress(subprocess.TimeoutExpired, TidewrightError):
                if job_id := process.communicate(timeout=_SUBMIT_GRACE_S)[0].strip():
                    Job(cluster, job_id).cancel()
            raise
    return Job(cluster, job_id)


def _on_a_cluster(cluster: Cluster, path: Path, out: StrPath | None, overwrite: bool, progress: bool, grid: list[str]) -> xr.Dataset:
    job = _submitted(cluster, path)
    try:
        job.wait(progress=progress)
    except KeyboardInterrupt:
        with contextlib.suppress(TidewrightError):  # it may just have ended
            job.cancel()
        raise
    if grid:
        export = out or path.with_name("grid.nc")
        run("export", job.id, "--cluster", cluster.file, "-o", export, *grid, *_replacing(overwrite))
        return _opened(export, in_memory=out is None).assign_attrs(tidewright_job=job.id)
    dataset = job.dataset() if out is None else open_dataset(job.export(out, overwrite=overwrite))
    if out is None and dataset.nbytes <= _LOADED_BYTES_MAX:
        try:
            recorded = {str(name): each for name, each in dataset.load().items() if each.ndim == 2 and name != "time"}
            has_record = dataset["time"].notnull()
            whole = [name for name, each in recorded.items() if not (each.isnull() & has_record).any()]
            dataset.attrs["tidewright_without_nan"] = " ".join(whole)
        except LargeInteger:
            dataset = load_dataset(job.export(path.with_name("trajectories.nc")))
    return _with_warning(dataset.assign_attrs(tidewright_job=job.id))


def _with_warning(dataset: xr.Dataset) -> xr.Dataset:
    """So that a whole bar does not hide particles that were lost."""
    status = dataset["status"]
    flags = dict(zip(status.attrs["flag_meanings"].split(), status.attrs["flag_values"]))
    if status.size <= 10**7 and (lost := int((status == flags["missing_data"]).sum())):
        warnings.warn(f"{lost} of {status.size} trajectories ended on a fill value; see `status`", stacklevel=4)
    return dataset
