"""Where a job's time goes, machine by machine, from the counts that `status` gives a few times a second."""

import json
import statistics
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

Counts = dict[str, float]
Sample = tuple[float, dict[str, Counts]]  # seconds since `submit` began, and each node's counts

PERIOD_S = 0.4


def counts_of(node: Any) -> Counts:
    traced = dict(node["traced"])
    loop = {"event_loop": node["seconds"]["messaging"], "held_bytes": node["held_bytes"]}
    return dict(traced.pop("seconds") | traced | loop)


class Recorder(threading.Thread):
    def __init__(self, status: Callable[[], Any]) -> None:
        super().__init__(daemon=True)
        self.status, self.began, self.ended = status, time.monotonic(), threading.Event()
        self.samples: list[Sample] = []
        self.sample()
        self.start()

    def sample(self) -> None:
        nodes = {node["address"]: counts_of(node) for node in self.status()["nodes"] if node["ready"]}
        self.samples.append((time.monotonic() - self.began, nodes))

    def run(self) -> None:
        while not self.ended.wait(PERIOD_S):
            self.sample()

    def finish(self) -> list[Sample]:
        self.ended.set()
        self.join()
        self.sample()
        return self.samples


def series_of(samples: list[Sample]) -> dict[str, list[tuple[float, Counts]]]:
    """Counts since the start, of the nodes that were there at both ends."""
    first, last = samples[0][1], samples[-1][1]
    return {
        node: [
            (at, {key: now - first[node][key] for key, now in all[node].items()}) for at, all in samples if node in all
        ]
        for node in first.keys() & last.keys()
    }


def reached(series: list[tuple[float, Counts]], key: str, share: float) -> float:
    return next(at for at, counts in series if counts[key] >= max(share * series[-1][1][key], 1) or at == series[-1][0])


def quantiles(values: list[float]) -> list[float]:
    ordered = sorted(values)
    return [ordered[round(share * (len(ordered) - 1))] for share in (0.5, 0.9, 1)]


def row(name: str, values: list[float]) -> str:
    return f"| {name} | " + " | ".join(f"{value:.1f}" for value in values) + " |"


def tables(samples: list[Sample]) -> str:
    nodes = series_of(samples)
    lines = [f"| Seconds, on {len(nodes)} machines | Half | 90% | The last |", "|---|---|---|---|"]
    phases = {
        "First step": ("steps", 0.0),
        "Half of its steps": ("steps", 0.5),
        "All its wind read": ("source_bytes_read", 0.999),
        "All its steps": ("steps", 0.999),
        "All stored": ("held_bytes", 0.999),
    }
    for name, phase in phases.items():
        lines.append(row(name, quantiles([reached(series, *phase) for series in nodes.values()])))

    steps = [
        sum(counts["steps"] - samples[0][1][node]["steps"] for node, counts in all.items() if node in nodes)
        for _, all in samples
    ]
    mostly = next(at for (at, _), taken in zip(samples, steps, strict=True) if taken >= 0.9 * steps[-1])
    lines += ["", f"From 90% of the steps to done: {samples[-1][0] - mostly:.1f} s"]

    ends = {node: reached(series, "steps", 0.999) for node, series in nodes.items()}
    most_ended = quantiles(list(ends.values()))[1]
    then = {node: [counts for at, counts in series if at <= most_ended][-1] for node, series in nodes.items()}
    uses = [key for key in next(iter(then.values())) if key.startswith(("stepping", "storing", "waiting"))]
    whole = {node: sum(counts[use] for use in uses) or 1 for node, counts in then.items()}
    lines += [
        "",
        f"| Percent of threads' time, until {most_ended:.1f} s | Mean | Half | 90% | Most |",
        "|---|---|---|---|---|",
    ]
    for use in [*uses, "event_loop"]:
        shares = [100 * counts[use] / whole[node] for node, counts in then.items()]
        lines.append(row(use.replace("_", " "), [statistics.mean(shares), *quantiles(shares)]))

    totals = {node: series[-1][1] for node, series in nodes.items()}
    traits: dict[str, Callable[[Counts], float]] = {
        "Steps, millions": lambda counts: counts["steps"] / 1e6,
        "ns a step": lambda counts: 1e9 * counts["stepping"] / max(counts["steps"], 1),
        "Read, MB": lambda counts: counts["source_bytes_read"] / 1e6,
        "Sent, MB": lambda counts: counts["wire_bytes"] / 1e6,
        "Stored, MB": lambda counts: counts["held_bytes"] / 1e6,
    }
    last = sorted(ends, key=ends.__getitem__)[-max(len(ends) // 10, 1) :]
    lines += ["", "| Each machine | Mean | Half | 90% | Most | Mean of the last tenth |", "|---|---|---|---|---|---|"]
    for name, trait in traits.items():
        values = [trait(counts) for counts in totals.values()]
        of_last = statistics.mean(trait(totals[node]) for node in last)
        lines.append(row(name, [statistics.mean(values), *quantiles(values), of_last]))
    return "\n".join(lines)


if __name__ == "__main__":
    print(tables(json.load(sys.stdin)))
