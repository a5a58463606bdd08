"""A random job, and a judge that traces it by the documents' rules, one particle at a time."""

import copy
import csv
import math
from collections import Counter
from random import Random

import tomli_w
from true_field import draw_field
from unusual_files import write_files
from unusual_grib import write_grib
from unusual_physics import MissingData, Physics

CELLS_APART_MAX = 1e-3  # by the next record. The engine samples in 32-bit floats, and these winds are rough
VALUES_APART_MAX = 2e-3  # they run from -25 to 25


class Case:
    """Writes a job's files into a folder. The same seed gives the same job."""

    def __init__(self, seed, folder):
        random = Random(seed)
        for_grib = random.random() < 0.15
        self.truth = truth = draw_field(random, for_grib)
        step_s = random.choice([450, 600, 1800])
        available = int(truth.times[-1] - truth.times[0]) // step_s
        self.steps = random.randint(1, min(available, 40))
        first = truth.times[0] + step_s * random.choice(
            [0, available - self.steps, random.randint(0, available - self.steps)]
        )
        self.start, self.dt = random.choice([(first, step_s), (first, step_s), (first + self.steps * step_s, -step_s)])
        self.record_every = random.randint(1, 4)
        self.leaves_vertically = bool(truth.vertical) and random.random() < 0.3

        put_off = random.choice([0, 0.5, min(self.steps, 2.25)])
        self.physics = Physics(random, truth, put_off * self.dt)
        latest = (self.steps - math.ceil(put_off)) * step_s * random.choice([0, 1])
        self.seeds = [
            (
                [random.uniform(axis[0], axis[-1]) for axis in truth.axes],
                self.start + math.copysign(random.choice([0, latest, random.randint(0, latest)]), self.dt),
            )
            for _ in range(random.choice([1, 33, 70]))
        ]

        field = (write_grib if for_grib else write_files)(random, truth, folder)
        field |= {"wind": [name for name in "uvw" if name in truth.values], "scalars": ["q"]}
        field["longest_interval"] = truth.times[-1] - truth.times[0]  # they may be uneven
        field |= {"top_and_bottom": "leave"} if self.leaves_vertically else {}
        field |= {"radius": truth.radius} if truth.radius not in (0, 6_371_229) else {}
        (folder / "physics.cpp").write_text(self.physics.source())
        rows = (f"{x!r},{y!r},{z!r},{self._iso(time)}\n" for (x, y, z), time in self.seeds)
        (folder / "seeds.csv").write_text("x,y,z,time\n" + "".join(rows))
        tuning = {"shard_size": random.choice([7, 32]), "leg_steps": self.record_every * random.randint(1, 5)}
        tuning["brick"] = [random.choice([2, 3, 8]) for _ in range(3)]
        job = {
            "field": field,
            "time": {
                "start": self._iso(self.start),
                "end": self._iso(self.start + self.steps * self.dt),
                "step": step_s,
                "record_every": step_s * self.record_every,
            },
            "particles": {"file": "seeds.csv", "seed": seed},
            "physics": {"source": "physics.cpp"},
            "tuning": {key: value for key, value in tuning.items() if random.random() < 0.7},
        }
        self.file = folder / "job.toml"
        self.file.write_text(tomli_w.dumps(job))

    def _iso(self, time):
        return self.truth.date(time).isoformat() + "Z"

    def judge(self, printed):
        """Checks every record. Returns, for each trajectory, the set of endings that would be true of it."""
        rows = list(csv.reader(printed.splitlines()))
        assert rows[0] == [
            "trajectory",
            "time",
            *(["lon", "lat"] if self.truth.radius else "xy"),
            "z",
            "hash",
            "probe",
            "here",
            "drawn",
        ]
        records = iter(rows[1:])
        endings = [self._follow(number, records) for number in range(self.truth.members * len(self.seeds))]
        assert next(records, None) is None, "there are too many records"
        return endings

    def _follow(self, trajectory, records):
        member, number = divmod(trajectory, len(self.seeds))
        position, time = self.seeds[number]
        p = self.physics.seed(number, member, position, self.start + self._next_step(time) * self.dt)
        step = self._next_step(p.time)
        p.time, recorded, endings = self.start + step * self.dt, None, set()
        while True:
            if step == self.steps:
                endings.add("reached_end")
            if recorded is None or (step != recorded and (endings or step % self.record_every == 0)):
                self._compare(trajectory, p, next(records, None))
                recorded = step
            if endings:
                return endings
            moved = copy.copy(p)
            try:
                self.physics.step(moved, self.dt)
            except MissingData:
                endings.add("missing_data")
                continue
            p, step = moved, step + 1
            p.time = self.start + step * self.dt
            endings = self._meet_edges(p) | ({"stopped"} if p.stopped else set())

    def _next_step(self, time):
        return math.ceil((time - self.start) / self.dt)

    def _meet_edges(self, p):
        z = self.truth.axes[2]
        held = min(max(p.position[2], z[0]), z[-1])
        if not self.leaves_vertically:
            p.position = [*p.position[:2], held]
        return {"left_domain"} if self.truth.is_beyond_a_side(p.position) or p.position[2] != held else set()

    def _compare(self, trajectory, p, record):
        where = f"trajectory {trajectory}: expected {p}, and got {record}"
        assert record and (int(record[0]), float(record[1])) == (trajectory, p.time), where
        position = [float(text) for text in record[2:5]]
        for axis, points in enumerate(self.truth.axes):
            apart = position[axis] - p.position[axis]
            if axis == 0 and self.truth.radius:
                assert -180 <= position[0] < 180, where
                apart = (apart + 180) % 360 - 180
            cell = (points[-1] - points[0]) / max(len(points) - 1, 1)
            assert abs(apart) <= cell * (CELLS_APART_MAX if self.physics.scheme else 1e-9), where
        p.position = position  # so that rounding errors do not grow from one record to the next

        assert int(record[5]) == self.physics.recorded_hash(p), f"a raw value or the State is wrong in {where}"
        for got, value in zip(
            map(float, record[6:8]), (p.probe, self.truth.sample("q", p.member, position, p.time)), strict=True
        ):
            assert abs(got - value) <= VALUES_APART_MAX or (
                math.isnan(got) and math.isnan(value)
            ), f"{value} is due in {where}"
        assert 0 <= float(record[8]) < 1, where


def check_endings(counted, endings):
    """A trajectory may have two true endings, as when it stops at the end of the run."""
    certain = Counter(min(each) for each in endings if len(each) == 1)
    possible = Counter(name for each in endings for name in each)
    assert sum(counted.values()) == len(endings)
    assert all(certain[name] <= count <= possible[name] for name, count in counted.items()), (
        counted,
        certain,
        possible,
    )
