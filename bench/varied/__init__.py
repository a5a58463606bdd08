"""Small jobs on the fleet's winds, each awkward in one way. journal/figures-of-0.4.0.md has figures."""

import fleet

POINT = "particles.region=[[116, 116], [35, 35], [600, 600]]"
THROUGHOUT = "particles.release=[2020-01-01T00:00:00Z, 2020-01-02T18:00:00Z]"
BACKWARD = ["time.start=2020-01-03T00:00:00Z", "time.end=2020-01-01T00:00:00Z", "time.record_every=3min"]


def case(count, *settings, parameters=None, **how):
    named = [f"physics.parameters.{name}={value}" for name, value in (parameters or {}).items()]
    how = {"grid": fleet.COARSE, "hours": 48, "nodes": 8, "field_memory": "256MiB"} | how
    return fleet.Case(sources=fleet.HERE.parent / "varied", settings=[f"particles.count={count}", *settings, *named], **how)


CASES = {
    "point": case(1_500_000, POINT),
    "stack": case(6_000_000, POINT, THROUGHOUT, parameters={"lifetime": 6 * 3600}),
    "backward": case(40_000, "particles.region=[[0, 20], [45, 55], [800, 950]]", *BACKWARD),
    "costly-zone": case(100_000, parameters={"turns_in_zone": 8000}),
    "costly-few": case(500_000, parameters={"turns_of_first": 8000}),
    "large-state": case(100_000, "physics.source=heavy.cpp"),
    "far-reads": case(200_000, parameters={"reads_far": 1}),
    "reads-back": case(200_000, parameters={"reads_back": 3 * 3600}),
    "jumps": case(500_000, parameters={"jump_chance": 0.05}),
    "vast-field": case(2_000_000, grid=fleet.FINE, hours=6, field_memory="8MiB"),
    "members-costs": case(40_000, members=8, parameters={"turns_by_member": 10}),
    "members-in-turn": case(1_000_000, members=8, parameters={"member_delay": 6 * 3600, "lifetime": 6 * 3600}),
    "members-late": case(250_000, members=6, parameters={"member_delay": 8 * 3600}),
    "members-many": case(20_000, "particles.region=[[100, 120], [30, 40], [400, 900]]", members=50),
    "members-unfit": case(100_000, members=8, field_memory="32MiB", parameters={"turns_by_member": 2}),
}
