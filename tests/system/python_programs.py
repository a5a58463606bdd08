"""Random physics in the Python subset, which use only arithmetic that is exact on every machine."""

import random

PRELUDE = """\
import math
import numpy as np
import tidewright as tw

REALS = np.array([0.5, -1.25, 3.0, 0.1, 7.5])
WHOLES = [3, -1, 4, 1, -5]
GRID = np.arange(12.0).reshape(3, 4) / 7
POINTS = [-2.0, -0.5, 0.0, 0.25, 3.0]

def tame(x):
    return math.fmod(x, 50.0) if math.isfinite(x) else 1.5
"""


class Writer:
    """Floats are called f0 to f3, ints n0 to n2, and a pair of floats t. `m` is an int or a float, by the path.

    `late` is set only on some paths.
    """

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.helpers = 0
        self.loops = 0

    def pick(self, depth, leaves, others):
        form = self.random.choice(leaves if depth <= 0 or self.random.random() < 0.25 else others)
        parts = {"F": "real", "N": "whole", "B": "truth", "V": "number"}
        first, *rest = form.split("$")
        return "(" + first + "".join(getattr(self, parts[part[0]])(depth - 1) + part[1:] for part in rest) + ")"

    def real(self, depth=2):
        leaves = ["f0", "f1", "f2", "f3", "p.a", "p.b", "p.x", "p.y", "t[0]", "t[-1]", "dt", "0.0", "0.3", "-2.5"]
        leaves += ["p.uniform()", "p.normal()", "p.time", "m + 0.5"]
        others = ["$F + $F", "$F - $F", "$F * $F", "$F * $F + $F", "$N * $F", "$F / (1.5 + abs($F))", "-$F", "$N / 4"]
        others += [
            "$F if $B else $F",
            "min($F, $F)",
            "max($F, $F, $F)",
            "math.sqrt(abs($F))",
            "$F % 1.5",
            "$F // -0.75",
        ]
        others += ["float(np.clip($F, -1.0, 2.0))", "float(np.interp($F, POINTS, REALS))", "float(REALS[$N % 5 - 2])"]
        others += ["float(GRID[$N % 3, $N % 4])", "float(GRID[$N % 3][1])", "t[$N % 2]", "(f0, f1, 2.0)[$N % 3]"]
        others += [
            "field.u(p)",
            "field.wind(p.x, $F, p.z, p.time)[1]",
            "$F or $F",
            "$F and $F",
            "math.copysign(1.0, $F)",
        ]
        others += ["sum([k * $F for k in (1.0, 0.5)])", "float(np.floor($F))", "float(np.sign($F))", "float($N)"]
        others += [f"help{k}(p, field, dt, $F, $N)" for k in range(self.helpers)] * 2
        return self.pick(depth, leaves, others)

    def whole(self, depth=2):
        leaves = ["n0", "n1", "n2", "p.k", "p.id", "0", "1", "-3", "7"]
        others = [
            "$N + $N",
            "$N - $N",
            "$N * $N % 97",
            "$N // 3",
            "$N // (abs($N) + 1)",
            "$N % -5",
            "$N & $N",
            "$N ^ $N",
        ]
        others += [
            "$N >> 1",
            "$N << 2",
            "~$N",
            "($N % 7) ** 2",
            "int(tame($F))",
            "round(tame($F))",
            "math.floor(tame($F))",
        ]
        others += ["WHOLES[$N % 5]", "$N if $B else $N", "max($N, $N)", "abs($N)", "$B + $B", "$N or $N", "int($B)"]
        return self.pick(depth, leaves, others)

    def truth(self, depth=2):
        leaves = ["p.uniform() < 0.5", "p.id % 3 == 0", "f0 < f1", "n0 > n1", "True", "False", "p.flag", "p.x > 1"]
        others = ["$F < $F", "$F >= $F", "$N == $N", "$N != $N", "$F <= $N", "-1 < $F < $F", "$B and $B", "$B or $B"]
        others += ["not $B", "not $N", "$N in (0, 1, 7)", "$B & $B", "bool($F)"]
        return self.pick(depth, leaves, others)

    def statement(self, depth, in_loop, returns):
        choose = self.random.choice
        kind = choose(["set"] * 6 + ["leave"] + ["if", "if", "for", "while"] * (depth > 0))
        if kind == "set":
            return [
                choose(
                    [
                        f"{choose(['f0', 'f1', 'f2', 'f3', 'p.a', 'p.b'])} = tame({self.real()})",
                        f"{choose(['f0', 'f1', 'p.a'])} = {choose(['f2', 'f3', '0.3', 'p.b'])}",
                        f"{choose(['n0', 'n1', 'n2', 'p.k'])} = {self.whole()} % 1009",
                        f"{choose(['n0', 'n1', 'p.k'])} {choose(['= 0', '= 1', '+= 1', '= n2'])}",
                        f"f{choose('0123')} += 0.125",
                        "f0, f1, f2 = f1, f2, f0",
                        f"late, has_late = (tame({self.real(1)}), n0), True",
                        f"f{choose('0123')} = tame(late[0] + late[1]) if has_late else f0",
                        f"t = t[1], tame({self.real(1)})",
                        f"m = {choose(['1', '2', '0.25', 'm + 1'])}",
                        f"p.flag = {self.truth(1)}",
                        choose(
                            ["tw.rk4(p, field, dt)", "tw.euler(p, field, dt * p.uniform())", "p.move(1e-3 * f0, 0)"]
                        ),
                    ]
                )
            ]
        if kind == "leave":
            way = choose(
                ["break", "continue"] * 2 * in_loop + [returns()] + ["p.stop()"] * (self.random.random() < 0.2)
            )
            return [way] if in_loop and self.random.random() < 0.2 else [f"if {self.truth(1)}:", f"    {way}"]

        def body(loop):
            return ["    " + line for line in self.block(self.random.randint(1, 3), depth - 1, loop, returns)]

        self.loops += 1
        name = f"i{self.loops}"
        if kind == "if":
            lines = [f"if {self.truth()}:", *body(in_loop)]
            lines += [f"elif {self.truth()}:", *body(in_loop)] if self.random.random() < 0.3 else []
        elif kind == "for":
            over = choose(["range(2)", "(3, 1)", f"range({self.whole(1)} % 4)", f"range(4, {self.whole(1)} % 6, -2)"])
            lines = [f"for {name} in {over}:", f"    n2 = {name}", *body(True)]
        else:
            lines = [f"{name} = 0", f"while {name} < 4 and {self.truth()}:", f"    {name} += 1", *body(True)]
        return lines + (["else:", *body(in_loop)] if self.random.random() < 0.3 else [])

    def block(self, count, depth, in_loop, returns):
        return [line for _ in range(count) for line in self.statement(depth, in_loop, returns)]

    def function(self, head, first, count, depth, returns):
        lines = [first, "f1, f2, f3, n1, n2, m, t = 1.0, p.a, p.y, 2, p.k, 1, (0.5, p.b)", "has_late = False"]
        lines += [*self.block(count, depth, False, returns), returns()]
        return f"\n{head}\n" + "".join(f"    {line}\n" for line in lines)


def program(seed):
    """The text of a file with one physics."""
    writer, text = Writer(seed), PRELUDE
    for k in range(2):
        head = f"def help{k}(p, field, dt, f0, n0):"
        text += writer.function(
            head, "f0, n0 = tame(f0), n0 % 1009", 2, 2 - k, lambda: f"return tame({writer.real(1)})"
        )
        writer.helpers += 1
    head = "@tw.physics(a=0.5, b=-1.0, k=3, flag=False, total=0.0)\ndef generated(p, field, dt):"
    ending = (
        "p.total = f0 + 2 * f1 + 3 * f2 + 5 * f3 + 7 * n0 + 11 * n1 + 13 * n2 + m + t[0] - t[1] + p.uniform(); return"
    )
    return text + writer.function(head, "f0, n0 = p.x, p.id", 8, 3, lambda: ending)


MIXED_PRELUDE = """
import functools
import inspect

LAND, ICE = np.array([True, True, False]), np.array([True, False, True])
MIXED = [0, 0.0, True, np.True_, -2, np.float64(-1.5), np.int64(0)]
ROWS = [(0, 0.5), (np.False_, True), np.array([0, 3])]

def shown(x, by=1.0, *, shift=0):
    return x * by + shift

def documented(x, by=-2, *, shift=0):
    return shown(x, by, shift=shift)

documented.__signature__ = inspect.signature(shown)

@functools.wraps(shown)
def wrapped(*given, by=-1):
    return shown(*given, by=by)

class Scale:
    __by = -3

    def __call__(self, x, __shift=0):
        return x * self.__by + __shift

scaled, partly = Scale(), functools.partial(documented, shift=False)
setattr(scaled, "__by", 5)

def small(x):
    return x if -100 < x < 100 else 1

def seen(x):
    return float(x) + math.copysign(0.25, x) + math.copysign(0.125, x * 0 * -1) + (x + x) + 3 * ((x == x) + True)

def first(p, field, dt, gain=1.0):
    p.total += gain
"""


class MixedWriter(Writer):
    """v0 to v2, p.c and p.d are truths, integers or floats, Python's or numpy's, by the path.

    `risk` names what may fail the job, since the compiler cannot hold it: "digits" or "complex".
    """

    def __init__(self, seed, risk):
        super().__init__(seed)
        self.risk = risk

    def number(self, depth=2):
        leaves = ["v0", "v1", "v2", "p.c", "p.d"] * 2 + [
            "0",
            "0.0",
            "-2",
            "True",
            "p.x - 1",
            "p.id % 3 - 1",
            "p.y > 0.5",
        ]
        leaves += ["LAND[p.id % 3]", "ICE[n0 % 3]", "LAND[0]", "MIXED[n0 % 7]", "ROWS[p.id % 3][n0 % 2]", "REALS[1]"]
        others = [
            "$V + $V",
            "$V * $V",
            "$V * 1 - $V",
            "-($V * 1)",
            "$V % -2",
            "$V // -3",
            "abs($V)",
            "$V < $V",
            "$V == $V",
        ]
        others += [
            "max($V, $V)",
            "min($V, $V)",
            "$V if $B else $V",
            "$V or $V",
            "$V and $V",
            "not $V",
            "($V, $V)[n0 % 2]",
        ]
        others += [
            "sum([$V, $V])",
            "sum([$V], $V)",
            "float($V)",
            "int($V)",
            "round($V * 1)",
            "math.fabs($V)",
            "bool($V)",
        ]
        others += [
            "np.isfinite($V)",
            "np.abs($V)",
            "np.where($B, $V, $V) * True",
            "np.sign($V * 1)",
            "np.floor($V * 1)",
        ]
        others += ["np.maximum($V, $V) + False", "np.clip($V, -1, 2)", "np.fmod($V * 1, 2)", "np.rint($V * 1)"]
        others += ["np.round($V * 1)", "np.logical_or($V, $V)", "divmod($V, -2)[1]", "($V > 0) & ($V < 2)"]
        others += ["documented($V)", "wrapped($V)", "scaled($V)", "partly($V)", "shown($V, **{'shift': $V})"]
        return self.pick(depth, leaves, others)

    def statement(self, depth, in_loop, returns):
        choose = self.random.choice
        if self.random.random() < 0.5:
            return super().statement(depth, in_loop, returns)
        name = choose(["v0", "v1", "v2", "p.c", "p.d"])
        forms = [[f"{name} = small({self.number()})"]] * 3
        forms += [[f"p.total += seen({self.number()})"], ["v0, v1, p.c = v1, p.c, v0"]]
        forms += [[f"for _ in range(p.id % 4): v2 = {name}; {name} = small({self.number(1)})"]]
        forms += [[f"root = ({name} * 1.0) ** 0.5", f"p.total += root > 0.1 if {name} >= 0 else 2"]]
        large = f"(p.id * {choose([2**54 + 1, 10**16 + 61, -(3**35)])} + 1)"
        forms += [[f"p.total += {large} / {choose([3, 1000, 2**61 - 1])} * 2**60 % 997 + ({large} > float({large}))"]]
        if self.risk == "digits":
            key = choose([f"{large} if {self.truth(0)} else 0.0", f"max(0.5, {large})", f"(0.5, {large})[n0 % 2]"])
            forms += [[f"key = {key}", f"p.total += {choose(['key % 1000', 'int(key) & 7', f'key == {large}'])}"]] * 2
        if self.risk == "complex":
            forms += [[f"p.total += abs(({name} - 0.75) ** 0.5) > 0.1"]] * 2
        return choose(forms)


def mixed_program(seed, risk=None):
    """The text of a file with one physics, which needs the parameter gain = 5."""
    writer = MixedWriter(seed, risk)
    arguments = writer.random.choice(["p, field, dt", "p, *others", "p, field, /, dt, *", "p, field, dt, *rest"])
    first = "assert gain == 5; dt = 0.1; f0, n0, v0, v1, v2 = p.x, p.id, 0, p.d, LAND[p.id % 3]"
    first += "; field = others[0]" * ("others" in arguments)
    ending = "p.total += gain + seen(v0) + 2 * seen(v1) + 3 * seen(v2); return"
    step = writer.function(f"def generated({arguments}, gain=1.0):", first, 10, 2, lambda: ending)
    return f"""{PRELUDE}{MIXED_PRELUDE}{step}
whole = tw.physics(first, generated, a=0.5, b=-1.0, k=3, flag=False, total=0.0, c=0, d=True)

@whole.record
def _(p, field):
    return {{"total": float(p.total), "c": seen(p.c), "d": seen(p.d)}}
"""
