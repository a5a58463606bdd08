"""The judge can fail: each wrong is planted in a sound record of a real job, and must be named."""

import copy

import census
import history
import pytest
from clients import Clients
from jobs import Job, with_a_grid
from judge import Truth, Verdict
from product import write_job
from rig import LocalRig


class Sound:
    """A real history: submit, wait, status, read, export, verify and a count of copies."""

    def __init__(self, folder):
        self.job = Job(write_job(folder, particles={"count": 200}, tuning={"sum_parts": 3}), 200)
        with_a_grid(self.job, 1.0, [0, 2, 16], [0, 1, 16])
        self.truth = Truth(self.job.file)
        self.rig = LocalRig(folder, 2)
        try:
            self.rig.up()
            clients = Clients(self.rig.command, history.History(folder))
            for ask in (clients.submit, clients.wait, clients.status, clients.read):
                ask(self.job)
            clients.export(self.job, (10, 20))
            clients.export_grid(self.job)
            clients.verify(self.job, must_pass=True)
            clients.count_copies(self.job, self.rig.all_data(), settled=False)
        finally:
            self.rig.close()
        self.events = history.load(folder)

    def lines(self):
        return [line for track in self.truth.tracks.values() for line in track]

    def judged_with(self, kind, **changes):
        events = copy.deepcopy(self.events)
        next(event for event in events if event["kind"] == kind).update(changes)
        return Verdict(events, lambda _: self.truth).broken

    def judged_with_read(self, lines, **changes):
        return self.judged_with("read", **history.summary("\n".join([self.truth.header, *lines, ""])), **changes)


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    return Sound(tmp_path_factory.mktemp("sound"))


def names(broken):
    return [complaint.partition(":")[0] for complaint in broken]


def test_the_sound_history_passes(sound):
    assert sound.judged_with("read") == []


@pytest.mark.parametrize(
    "plant, name",
    [
        (lambda lines: [line for line in lines if not line.startswith("7,")], "silent hole"),
        (lambda lines: lines[:-1], "silent hole"),
        (lambda lines: lines[:5] + lines[4:], "doubled"),
        (lambda lines: lines + [line for line in lines if line.startswith("7,")], "doubled"),
        (lambda lines: lines[:4] + lines[5:], "not a prefix"),
        (lambda lines: [lines[1], lines[0], *lines[2:]], "not a prefix"),
        (lambda lines: [lines[0] + "1", *lines[1:]], "not a prefix"),
        (lambda lines: [*lines, "200,0,0,0,0"], "invented"),
    ],
    ids=["lost_particle", "lost_end", "doubled_record", "doubled_particle", "gap", "swap", "one_digit", "extra"],
)
def test_a_wrong_read(sound, plant, name):
    assert names(sound.judged_with_read(plant(sound.lines()))) == [name]


def test_before_done_a_prefix_passes_and_a_gap_does_not(sound):
    early = {"began": sound.events[0]["ended"]}
    assert sound.judged_with_read(sound.lines()[:3], **early) == []
    assert names(sound.judged_with_read(sound.lines()[1:3], **early)) == ["not a prefix"]


def test_done_at_one_copy(sound):
    rows = census.count_copies([census.chunks_on(sound.rig.data(0), sound.job.id)])
    assert names(sound.judged_with("census", rows=rows)) == ["not stored twice"]


@pytest.mark.parametrize("disks, expected", [(1, []), (0, ["not stored twice"])])
def test_one_destroyed_disk_excuses_one_copy_and_no_more(sound, disks, expected):
    *events, count = sound.events
    rows = census.count_copies([census.chunks_on(sound.rig.data(0), sound.job.id)] * disks)
    fault = {"kind": "fault", "what": "empty", "destroys": 1, "began": count["began"], "ended": count["began"]}
    assert names(Verdict([*events, fault, count | {"rows": rows}], lambda _: sound.truth).broken) == expected


def test_an_export_of_other_values(sound):
    assert names(sound.judged_with("export", ids=[11, 21])) == ["wrong export"]


def test_a_chunk_with_a_flipped_header_is_not_a_copy(sound, tmp_path):
    file = census.files_of(sound.rig.data(0), sound.job.id)[0]
    content, (at, _, chunk) = bytearray(file.read_bytes()), next(census.chunks_in(file))
    content[at + 39] ^= 2  # in its leg
    (tmp_path / file.name).write_bytes(content)
    assert census.chunks_on(tmp_path, sound.job.id) == {each for _, _, each in census.chunks_in(file)} - {chunk}


@pytest.mark.parametrize("of_sums", [False, True])
@pytest.mark.parametrize("which", [min, max])
def test_one_chunk_with_one_copy(sound, which, of_sums):
    disks = [census.chunks_on(data, sound.job.id) for data in sound.rig.all_data()]
    disks[0].remove(which(chunk for chunk in disks[0] if (chunk.first < 0) == of_sums))
    assert names(sound.judged_with("census", rows=census.count_copies(disks))) == ["not stored twice"]


@pytest.mark.parametrize("absent", [[0], [1], [2], [0, 1, 2]], ids=str)
def test_sum_shards_that_no_disk_has(sound, absent):
    rows = sound.events[-1]["rows"]
    sums = sorted({row[1] for row in rows if row[1] < 0})
    rows = [row for row in rows if row[1] not in [sums[nth] for nth in absent]]
    assert names(sound.judged_with("census", rows=rows)) == ["not stored twice"]


@pytest.mark.parametrize(
    "change, name",
    [
        ({"digest": "0" * 32}, "wrong digest"),
        ({"finished": 199}, "lost"),
        ({"finished": 201}, "wrong count"),
        ({"state": "failed"}, "gave up"),
        ({"state": "paused", "reason": ""}, "no reason"),
    ],
)
def test_a_wrong_status(sound, change, name):
    status = next(event["status"] for event in sound.events if event["kind"] == "status")
    assert names(sound.judged_with("status", status=status | change)) == [name]


@pytest.mark.parametrize("change, complaints", [({}, ["no reason"]), ({"reason": "a disk is slow"}, []), ({"hops": -1}, [])])
def test_a_job_that_stands_still(sound, change, complaints):
    first = next(event for event in sound.events if event["kind"] == "status")
    running = first["status"] | {"state": "running"}
    later = [
        first | {"status": status, "began": first["ended"] + delay, "ended": first["ended"] + delay}
        for delay, status in [(1, running), (400, running | change)]
    ]
    assert names(Verdict([*sound.events, *later], lambda _: sound.truth).broken) == complaints


def test_a_wrong_grid(sound):
    assert names(sound.judged_with("grid", digest="0" * 32)) == ["wrong grid"]


def test_a_forgotten_job(sound):
    assert names(sound.judged_with("status", status={}, exit=2)) == ["forgotten"]


def test_a_failed_verify(sound):
    assert names(sound.judged_with("verify", exit=1)) == ["not stored twice"]


def test_a_fault_that_came_too_late(sound):
    late = sound.events[1]["ended"]
    fault = {"kind": "fault", "what": "late", "began": late, "ended": late}
    assert Verdict([*sound.events, fault], lambda _: sound.truth).missed == ["late"]
