"""Turns dicts and arrays into the files that the command line takes. It does all the checking."""

import contextlib
import copy
import json
import os
import re
import tempfile
import tomllib
from collections.abc import Iterator, Mapping, MutableMapping
from pathlib import Path
from typing import Any

import numpy as np
import tomli_w

from .command import BadInput, StrPath
from .fluxes import is_flux_map, write_fluxes
from .inputs import arrays_in, names_in, note_inputs, note_sources
from .language.loading import load, python_file
from .language.physics import Physics
from .language.physics import physics as physics_of
from .language.program import compile_physics
from .provenance import bound_values, described
from .samples import is_sample_table, write_sample_tables
from .seeds import (
    SeedTable,
    add_attributes,
    attributes_of,
    columns_of,
    doubtful_names,
    floats_in,
    other_numbers,
    unused_columns,
    with_pythons_remedies,
    write_seeds,
)
from .times import bare, is_duration, is_moment, moment_text, seconds_in

JobSpec = StrPath | Mapping[str, Any]

_PATH_KEYS = ["field.files", "field.mesh", "field.half_levels", "physics.source"]
_PATH_KEYS += ["particles.file", "particles.from", "particles.dropped"]
_SECONDS_IN = {"days": 86400, "hours": 3600, "minutes": 60}
_OTHER_UNITS = set("ms us ns min mins minute h hr hrs hour d day week weeks month months yr year years".split())
_OTHER_UNITS |= {"height", "diffusivity"}


@contextlib.contextmanager
def job_file(
    job: JobSpec, changes: Mapping[str, Any] | None = None, seeds: Any = None, release: Any = None
) -> Iterator[Path]:
    """A file for the job, which lasts as long as the context. Complaints about it name the original."""
    if release is not None and seeds is None:
        raise BadInput("release: it gives a time for each seed, so give seeds too")
    job = job if isinstance(job, Mapping) else Path(job).expanduser()
    if isinstance(job, Path) and not changes and seeds is None:
        yield job
        return

    table = changed(job if isinstance(job, Mapping) else _load(Path(job)), changes)
    is_like_set = all(isinstance(each, str | int | float | os.PathLike) for each in (changes or {}).values())
    if isinstance(job, Mapping) or seeds is not None or not is_like_set:
        note_sources(table, list(arrays_in([job, changes, seeds, release])))
    home = Path.cwd() if isinstance(job, Mapping) else Path(job).absolute().parent
    with tempfile.TemporaryDirectory(prefix="tidewright-") as folder:
        physics = take_physics(table)
        columns = None
        if seeds is not None:
            keywords = physics.keywords() if physics else starting_values(table, seeds, home)
            columns = columns_of(seeds, {} if release is None else {"time": release}, keywords)
        path = Path(folder, "job.toml" if isinstance(job, Mapping) else Path(job).name)
        program = None
        if physics:
            program = compile_physics(physics, table["physics"].get("parameters", {}), floats_in(columns))
        write_job(path, table, program, columns, home, seeds, physics)
        try:
            yield path
        except BadInput as error:
            message = in_own_words(str(error), path, {}) if isinstance(job, Mapping) else str(error)
            message = with_pythons_remedies(message, "release") if columns else message
            raise BadInput(message.replace(f"{folder}/", "")) from None


def changed(job: Mapping[str, Any], changes: Mapping[str, Any] | None) -> dict[str, Any]:
    """A copy in TOML's types, with changes like those of --set."""
    table: dict[str, Any] = _plain(job, "")
    changes = changes or {}
    # As with --set, naming another physics takes away the parameters of the job's own, and no others.
    if "physics.name" in changes and isinstance(own := table.get("physics"), dict):
        last_named = [changes[key] for key in changes if key in ("physics.name", "physics.source")][-1]
        if ("source" in own or own.get("name") == "atmosphere") and own.get("source", "atmosphere") != last_named:
            own.pop("parameters", None)
    for key, value in changes.items():
        *sections, last = key.split(".")
        inner = table
        if sections and sections[0] in ("release", "grid", "sample"):
            inner, sections = _entry_for(table, key), sections[2:]
        for section in sections:
            if isinstance(inner.get(section), Physics):
                inner[section] = {"source": inner[section]}
            if section in inner:  # within a parameter, it is still the caller's own
                inner[section] = (copy.copy if isinstance(inner[section], dict) else copy.deepcopy)(inner[section])
            if not isinstance(inner := inner.setdefault(section, {}), MutableMapping):
                raise BadInput(f"changes: {key}: `{section}` has no keys; give all of it a new value")
        if key == "physics.name":  # as with --set, it replaces the job's own physics
            inner.pop("source", None)
        inner[last] = _plain(value, key)
    for key, value in (("", job), *changes.items()):
        _note_attributes(table, re.sub(r"^(release|grid|sample)\..*\.", r"\1.", key), value)
    return table


def _entry_for(table: dict[str, Any], key: str) -> dict[str, Any]:
    """As with --set, release.NAME.key or release.0.key changes that [[release]], and release.key the only one."""
    section, *which, last = key.split(".")
    entries = table.get(section)
    if not isinstance(entries, list) or not entries or not all(isinstance(each, dict) for each in entries):
        raise BadInput(f"changes: {key}: the job has no [[{section}]]; add one")
    if not which and len(entries) > 1:
        raise BadInput(
            f"changes: {key}: the job has several [[{section}]]; say which, as in {section}.NAME.{last} or "
            f"{section}.0.{last}"
        )
    called = {str(place): each for place, each in enumerate(entries)}
    called |= {each["name"]: each for each in entries if isinstance(each.get("name"), str)}
    if which and which[0] not in called:
        raise BadInput(f"changes: {key}: no [[{section}]] has that name; give its name, or its place from 0")
    entry: dict[str, Any] = called[which[0] if which else "0"]
    return entry


def _note_attributes(table: dict[str, Any], key: str, value: Any) -> None:
    """The program compares the units that came with a value with those of its key."""
    if key == "physics" or key.startswith("physics."):
        if not isinstance(physics := table.get("physics"), dict) or physics.get("name") != "atmosphere":
            return
    elif key.partition(".")[0] not in ("", "time", "particles", "release", "grid") or is_flux_map(key, value):
        return
    if isinstance(value, Mapping):
        for name, each in value.items():
            if (key, name) == ("grid", "z") and value.get("vertical"):
                name = f"vertical.{value['vertical']}"
            _note_attributes(table, f"{key}.{name}".lstrip("."), each)
    elif isinstance(value, list | tuple):
        for axis, each in enumerate(value):
            _note_attributes(table, f"{key}[{axis}]" if key.endswith((".place", ".region")) else key, each)
    elif not (isinstance(value, str | int | float) or is_duration(bare(value)) or is_moment(bare(value))) and (
        attributes := attributes_of(value)
    ):
        add_attributes(table.setdefault("particles", {}).setdefault("attributes", {}), key, attributes)


def starting_values(table: dict[str, Any], seeds: Any, home: Path) -> list[str]:
    """The columns for a physics that is no Python object. It cannot be asked what it takes, so it is offered all."""
    section, particles = table.get("physics"), table.setdefault("particles", {})
    source = home / str(section.get("source", "")) if isinstance(section, dict) else home
    offered = other_numbers(seeds)
    in_python = python_file(source)
    if not (in_python[0] if in_python else source).is_file():
        is_atmosphere = isinstance(section, dict) and str(section.get("name")) == "atmosphere"
        return offered + ["mass"] * (is_atmosphere and "mass" not in offered)
    if not in_python and source.suffix != ".json":
        if offered and "values" not in particles:
            particles |= {"values": offered, "offered": True}
        return list(particles.get("values", []))
    if ambiguous := doubtful_names(seeds):  # only for these is it worth running the file
        with contextlib.suppress(Exception, SystemExit):  # the program says what is wrong with it
            own = load(source).keywords() if in_python else json.loads(source.read_bytes())["keywords"]
            offered += [name for name in ambiguous if name in own]
    return offered


def take_physics(table: dict[str, Any]) -> Physics | None:
    """Removes a physics that is a Python object, which may stand for the section or for its `source`."""
    section = table.get("physics")
    if isinstance(section, Physics):
        section = table["physics"] = {"source": section}
    return section.pop("source") if isinstance(section, dict) and isinstance(section.get("source"), Physics) else None


def write_job(
    path: Path,
    table: dict[str, Any],
    program: str | None,
    columns: SeedTable | None,
    home: Path,
    seeds: Any = None,
    physics: Physics | None = None,
) -> None:
    """The compiled physics and the seeds go beside it. The table's own paths are relative to `home`."""
    _anchor_paths(table, home)
    write_fluxes(table, path.parent)
    write_sample_tables(table, path.parent)
    if program:
        path.with_name("physics.json").write_text(program, encoding="utf-8")
        others = {key: value for key, value in table["physics"].items() if key not in ("name", "parameters")}
        given = {name: described(each) for name, each in (table["physics"].get("parameters") or {}).items()}
        compiled = bound_values(physics) if physics else {}
        table["physics"] = others | {"source": "physics.json", "parameters": given or None, "compiled": compiled}
    if columns:
        particles = table.setdefault("particles", {})
        particles.pop("count", None)
        particles.pop("region", None)
        particles.pop("columns", None)
        particles.pop("packed", None)
        unused = unused_columns(seeds, columns)
        if table.get("physics", {}).get("name") == "atmosphere":  # it would take a column of names for its numbers
            unused.pop("source", None)
        if columns.attributes:
            particles["attributes"] = particles.get("attributes", {}) | columns.attributes
        particles |= write_seeds(path.with_name("seeds.csv"), columns, unused)
    path.write_text(tomli_w.dumps(_plain(table, "job")), encoding="utf-8")


@contextlib.contextmanager
def times_flux(times: Any) -> Iterator[list[str]]:
    """The option that multiplies a footprint by a release's `flux`, a dict of those by name, or a file of them."""
    if times is None or isinstance(times, str | os.PathLike) and Path(times).suffix == ".toml":
        yield [] if times is None else [f"--times-flux={os.path.expanduser(times)}"]
        return
    are_named = isinstance(times, Mapping) and not is_flux_map("release.flux", times) and "files" not in times
    with tempfile.TemporaryDirectory(prefix="tidewright-") as folder:
        try:
            fluxes = times.values() if are_named else [times]
            table = _plain({"release": [{"flux": each} for each in fluxes]}, "")
            _anchor_paths(table, Path.cwd())
            has_arrays = any(True for _ in arrays_in(times))  # which may have come from any file
            write_fluxes(table, Path(folder))
            maps = [each.get("flux") for each in table["release"]]
            if not maps or not all(isinstance(each, dict) for each in maps):
                raise BadInput('times: give a Dataset, or {"files": ..., "variable": ...}, or a dict of those by name')
            names = map(str, times if are_named else [maps[0].get("variable", "flux")])
            text = tomli_w.dumps({"unnamed_inputs": has_arrays, "flux": dict(zip(names, maps, strict=True))})
            (file := Path(folder, "times")).write_text(text, "utf-8")
            yield [f"--times-flux={file}"]
        except BadInput as error:
            message = re.sub(rf"{re.escape(folder)}/flux-\d+\.nc", "the flux map", str(error))
            message = message.replace(f"{folder}/times: flux", "times").replace("release.flux", "times")
            raise BadInput(
                message.replace("--times-flux", "times").replace("add --as footprint", 'ask for "footprint"')
            ) from None


def in_own_words(message: str, job: Path, arguments: Mapping[str, str]) -> str:
    """Without the files that the user never wrote, and with the `arguments` that stand for the job's keys."""
    seeds, folder = re.escape(str(job.with_name("seeds.csv"))), re.escape(str(job.parent))
    message = re.sub(rf"particles\.file: {seeds}, line (\d+)", lambda m: f"seeds: seed {int(m[1]) - 2}", message)
    message = re.sub(
        rf"particles\.file: {seeds} has no column (\w+);[\s\S]*", r"seeds: the field has levels; give \1", message
    )
    message = re.sub(rf"{re.escape(str(job))}: |physics\.source: {folder}/physics\.json: ?\n?", "", message)
    message = re.sub(rf"{folder}/flux-\d+\.nc", "the flux map", message)
    message = re.sub(rf"{folder}/sample-\d+\.csv, line (?!1\b)(\d+)", lambda m: f"row {int(m[1]) - 2}", message)
    message = re.sub(rf"{folder}/sample-\d+\.csv(, line 1)?", "the table", message)
    message = re.sub(seeds, "seeds", re.sub(rf"particles\.file: (?={seeds}: )", "", message))
    message = _with_keywords(message, arguments) if arguments else message
    spelt = r"\[(\w+)\] (\w+)|\[(\w+)\.(\w+)\]|(?<![\w/.])(\w+)\.(\w+)\b(?!\()"  # a call is no key
    return re.sub(spelt, lambda m: arguments.get(".".join(filter(None, m.groups())), m[0]), message)


def _with_keywords(message: str, arguments: Mapping[str, str]) -> str:
    """The lines of TOML that it advises, as Python spells them."""
    text = r'"(?:[^"\\]|\\.)*"'
    value = rf"{text}|\[(?:{text}|[^]\"])*\]|\{{(?:{text}|[^}}\"])*\}}|true\b|false\b|-?\d+(?:\.\d+)?(?:e[-+]?\d+)?"
    pair = rf"(?:[\w-]+|{text}) = (?:{value})"

    def spelt(key: str, toml: str, unchanged: str) -> str:
        with contextlib.suppress(tomllib.TOMLDecodeError):
            given = _literal(tomllib.loads(f"value = {toml}")["value"])
            return (
                f"{arguments[key].partition('=')[0]}={given}" if key in arguments else f'changes={{"{key}": {given}}}'
            )
        return unchanged

    def table(found: re.Match[str]) -> str:
        return "as in " + spelt(found[1], f"{{{found[2]}}}", found[0])

    def line(found: re.Match[str]) -> str:
        section, name = found[1] or found[2], found[3]
        if not section and re.match(
            r"(release|grid|sample)\.\w|--times-flux|\S*/times: ", message
        ):  # it is a key of that table
            return found[0]
        keys = [f"{section}.{name}"] if section else [key for key in arguments if key.partition(".")[2] == name]
        return spelt(keys[0], found[4], found[0]) if keys else found[0]

    message = re.sub(rf"under \[(\w+\.\w+)\], such as ({pair}(?:, {pair})*)", table, message)
    message = message.replace("under [particles]:\n  units = ", "[particles] units = ")  # and not the field's
    message = re.sub(r"\bfield\.units\.(\w+)", r'units["\1"]', message)
    sections = "field|time|particles"
    return re.sub(rf"(?:\[({sections})\] |(?<![\w.])(?:({sections})\.)?)(\w+) = ({value})", line, message)


def _literal(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{_literal(key)}: {_literal(each)}" for key, each in value.items()) + "}"
    if isinstance(value, list):
        return f"[{', '.join(map(_literal, value))}]"
    return json.dumps(value, ensure_ascii=False) if isinstance(value, str) else repr(value)


def _load(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except UnicodeDecodeError:
        raise BadInput(f"{path}: it is not text in UTF-8; save it as that") from None
    except (OSError, RecursionError, tomllib.TOMLDecodeError) as error:
        raise BadInput(f"{path}: {error}") from None


def _plain(value: Any, key: str) -> Any:
    """A copy made of the types that TOML has. A physics, a flux map and a table of samples stay objects."""
    if is_flux_map(key, value) or is_sample_table(key, value):
        return value
    value = bare(value)
    if key in ("physics", "physics.source") and not isinstance(value, Mapping | str | os.PathLike):
        return value if isinstance(value, Physics) else physics_of(value)
    if key == "physics.parameters":  # a Python physics takes any object
        return dict(value)
    if isinstance(value, Mapping):
        inner = {name: each for name, each in value.items() if each is not None}
        return {name: _plain(each, f"{key}.{name}".lstrip(".")) for name, each in inner.items()}
    if is_duration(value):
        return _duration_parameter(key, value) if "physics.parameters." in key else seconds_in(key, value)
    if is_moment(value):
        return moment_text(key, value)
    if isinstance(value, list | tuple | range | np.ndarray):
        return [_plain(inner, key) for inner in value]
    if isinstance(value, np.generic):
        return value.item()
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if not isinstance(value, str | int | float):
        raise BadInput(f"{key}: a job cannot hold a {type(value).__name__}; tw.trace takes a Dataset as its field")
    return value


def _duration_parameter(key: str, duration: Any) -> float:
    """In seconds, unless its name ends in another unit, as `half_life_days` does."""
    key = key.removeprefix("job.")
    words = [word.lower() for word in re.findall("[A-Z]?[a-z]+|[A-Z]+", key.partition("parameters.")[2])]
    if words and words[-1] in _SECONDS_IN and "per" not in words:
        return seconds_in(key, duration) / _SECONDS_IN[words[-1]]
    if _OTHER_UNITS.intersection(words[1:]) or _SECONDS_IN.keys() & words:
        raise BadInput(f"{key}: its name suggests other units than seconds; give it as a number")
    return seconds_in(key, duration)


def escaped(name: str) -> str:
    """As a pattern that matches only itself."""
    return re.sub(r"[][*?{}\\]", r"\\\g<0>", name)


def _anchor_paths(table: dict[str, Any], folder: Path) -> None:
    def anchored(value: Any, base: str) -> Any:
        if isinstance(value, list):
            return [anchored(inner, base) for inner in value]
        return os.path.join(base, os.path.expanduser(value)) if isinstance(value, str) and "://" not in value else value

    def as_input(name: Any) -> Any:
        """A file's own name, or else a pattern."""
        if isinstance(name, list):
            return [as_input(each) for each in name]
        is_pattern = isinstance(name, str) and re.search("[*?[{]", name) and not os.path.exists(folder / name)
        return anchored(name, escaped(str(folder)) if is_pattern else str(folder))

    for section, key in (each.split(".") for each in _PATH_KEYS):
        if isinstance(keys := table.get(section), dict) and key in keys:
            if key == "from" and re.fullmatch("[0-9a-f]{16}", str(keys[key])) and not (folder / keys[key]).exists():
                continue  # a job's id
            # `files` and `mesh` are patterns, in which the folder's own name must match only itself.
            base = escaped(str(folder)) if key in ("files", "mesh") else str(folder)
            keys[key] = anchored(keys[key], base)
    for release in table["release"] if isinstance(table.get("release"), list) else ():
        if isinstance(release, dict) and "file" in release:
            release["file"] = anchored(release["file"], str(folder))
        if isinstance(release, dict) and isinstance(flux := release.get("flux"), dict) and "files" in flux:
            flux["files"] = anchored(flux["files"], escaped(str(folder)))
    for sample in table["sample"] if isinstance(table.get("sample"), list) else ():
        if isinstance(sample, dict) and "file" in sample:
            sample["file"] = anchored(sample["file"], str(folder))
    if "inputs" in table:
        table["inputs"] = as_input(table["inputs"])
    # A physics may open what a parameter names. The text itself is the physics' own, and stays.
    parameters = physics.get("parameters") if isinstance(physics := table.get("physics"), dict) else None
    named = [os.path.join(base, each) for each in names_in(parameters) for base in (folder, Path.cwd())]
    note_inputs(table, filter(os.path.exists, dict.fromkeys(named)))
