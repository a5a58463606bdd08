"""Selections and scans: how one is drawn and asked, and what numpy says that its answer is."""

import numpy as np

# For each condition: its text, of a column c and a value v; and the same in numpy, of the records, of each one's first,
# and of the record n before it.
CONDITIONS = {
    "above": ("p.{c} > {v!r}", lambda now, first, before, v: now > v),
    "crossed": ("(p.{c} > {v!r}) != (p.first.{c} > {v!r})", lambda now, first, before, v: (now > v) != (first > v)),
    "fell": ("p.{c} < {v!r} <= p.previous.{c}", lambda now, first, before, v: (now < v) & (v <= before(1))),
    "stayed": (
        "min(p.history('{c}', 3)) > {v!r} >= p.first.{c}",
        lambda now, first, before, v: (np.min([before(n) for n in (1, 2, 3)], axis=0) > v) & (v >= first),
    ),
}


def draw(answer, dice):
    def some_record():
        return answer.rows[dice.randrange(len(answer.rows))].tolist()

    verb = dice.choice(["read", "export", "scan"])
    question = {"verb": verb, "to_file": verb == "export" or (verb == "scan" and dice.random() < 0.4)}
    if verb == "read" or dice.random() < 0.5:
        firsts = [dice.randrange(answer.trajectories) for _ in range(dice.choice([1, 5, 60]))]
        question["ids"] = [[first, min(first + dice.choice([1, 1, 7, 400]), answer.trajectories)] for first in firsts]
    if dice.random() < 0.3:  # one of them has some of those trajectories
        sure = question.get("ids", [[0]])[0][0] * answer.members // answer.trajectories
        question["members"] = [sure, dice.randrange(answer.members)]
    if dice.random() < 0.6:
        times = [some_record()[1] for _ in range(dice.choice([1, 1, 3]))]
        question["periods"] = [[time, dice.choice([time, some_record()[1]])] for time in times]
    if dice.random() < 0.5:
        question["variables"] = dice.sample(answer.columns[1:], dice.randint(1, 2))
    if verb == "scan" or dice.random() < 0.3:
        column = dice.randrange(1, len(answer.columns))
        value = float(np.nan_to_num(some_record()[1 + column]))
        question["condition"] = [dice.choice(list(CONDITIONS)), answer.columns[column], value]
    return question


def words(question):
    """What follows the job's id."""
    lists = {
        "ids": [f"{first}:{end}" for first, end in question.get("ids", [])],
        "members": question.get("members"),
        "time": [repr(a) if a == b else f"{a!r}/{b!r}" for a, b in question.get("periods", [])],
        "variables": question.get("variables"),
    }
    options = [f"--{name}={','.join(map(str, values))}" for name, values in lists.items() if values]
    if "condition" not in question:
        return options
    name, column, value = question["condition"]
    return ["--where"] * (question["verb"] != "scan") + [CONDITIONS[name][0].format(c=column, v=value), *options]


def columns(question, answer):
    return [name for name in answer.columns if name == "time" or name in question.get("variables", [name])]


def places(question, answer):
    """Of those columns in the answer's rows, after the trajectory's."""
    return [0, *(1 + answer.columns.index(name) for name in columns(question, answer))]


def ranks(rows):
    """How many records of its trajectory come before each."""
    return np.arange(len(rows)) - np.searchsorted(rows[:, 0], rows[:, 0])


def first_matches(rows, condition, answer):
    name, column, value = condition
    now, at, rank = rows[:, 1 + answer.columns.index(column)], np.arange(len(rows)), ranks(rows)
    matches = rows[CONDITIONS[name][1](now, now[at - rank], lambda n: now[at - np.minimum(rank, n)], value)]
    return matches[ranks(matches) == 0]


def expected(question, answer):
    """The trajectories that a file of the whole answer lists, and its records."""
    numbers = np.arange(answer.trajectories)
    if "ids" in question:
        numbers = np.unique(np.concatenate([np.arange(*span) for span in question["ids"]]))
    if "members" in question:
        numbers = numbers[np.isin(numbers * answer.members // answer.trajectories, question["members"])]
    rows = answer.rows[np.repeat(np.isin(np.arange(answer.trajectories), numbers), answer.counts)]
    if "condition" in question and question["verb"] != "scan":
        numbers = first_matches(rows, question["condition"], answer)[:, 0].astype(int)
        rows = rows[np.isin(rows[:, 0].astype(int), numbers)]
    if "periods" in question:
        time, slack = rows[:, 1], answer.step / 4
        rows = rows[np.any([(min(p) - slack < time) & (time < max(p) + slack) for p in question["periods"]], axis=0)]
    if question["verb"] == "scan":
        rows = first_matches(rows, question["condition"], answer)
        numbers = rows[:, 0].astype(int)
    return numbers, rows[:, places(question, answer)]
