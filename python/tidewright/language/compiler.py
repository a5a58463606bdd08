"""Compiles statements. Control flow becomes blocks that particles leave."""

import ast
import re
from typing import Any

from .arithmetic import known
from .builder import Block, Kind
from .expressions import ONLY_ITS_OWN, Expressions, Lazy

_UNROLLED_MAX = 64  # turns of nested loops over ranges


class Compiler(Expressions):
    def __init__(self, skips_printing: bool = False) -> None:
        super().__init__()
        self._skips_printing = skips_printing
        self._unrolled = 1

    def _Pass(self, node: ast.Pass) -> None:
        pass

    def _Expr(self, node: ast.Expr) -> None:
        if self._skips_printing and re.match(r"(print|breakpoint|\w*pdb\.\w+)\(", ast.unparse(node)):
            return
        self.visit(node.value)

    def _Assign(self, node: ast.Assign) -> None:
        value = self.visit(node.value)
        for target in node.targets:
            self._store(target, value)

    def _AnnAssign(self, node: ast.AnnAssign) -> None:
        if node.value:
            self._store(node.target, self.visit(node.value))

    def _AugAssign(self, node: ast.AugAssign) -> None:
        if isinstance(node.target, ast.Attribute) and not isinstance(node.target.value, ast.Name):
            self.refuse(f"objects cannot be changed here: {ONLY_ITS_OWN}")
        if isinstance(old := self.visit(node.target), list):
            self.refuse("a list cannot be changed here; make a new one, as in `items = items + [x]`")
        self._store(node.target, self._binary(node.op, old, self.visit(node.value), in_place=True))

    def _If(self, node: ast.If) -> None:
        if node.orelse:
            self._branch(node.test, lambda: self.run(node.body), lambda: self.run(node.orelse))
            return
        with self.b.block() as end:
            self._leave_unless(end, node.test)
            self.run(node.body)

    def _Return(self, node: ast.Return) -> None:
        self._set_result(node.value and self.visit(node.value))
        self.b.leave(self._frames[-1].end)

    def _Assert(self, node: ast.Assert) -> None:
        self.b.demand(
            self.b.truth(self.visit(node.test)),
            "failed an assert" + (f": {node.msg.value!s}" if isinstance(node.msg, ast.Constant) else ""),
        )

    def _Raise(self, node: ast.Raise) -> None:
        self.b.fail(f"raised {ast.unparse(node.exc) if node.exc else 'an exception'}")

    def _Break(self, node: ast.Break) -> None:
        self.b.leave(self._frames[-1].loops[-1][0])

    def _Continue(self, node: ast.Continue) -> None:
        self.b.leave(self._frames[-1].loops[-1][1])

    def _turn(self, body: list[ast.stmt], end: Block) -> None:
        loops = self._frames[-1].loops
        with self.b.block() as next_turn:
            loops.append((end, next_turn))
            try:
                self.run(body)
            finally:
                loops.pop()

    def _While(self, node: ast.While) -> None:
        def turn() -> None:
            self._leave_unless(finished, node.test)
            self._turn(node.body, end)

        with self.b.block() as end:
            with self.b.block() as finished:
                self.b.loop(turn)
            self.run(node.orelse)

    def _For(self, node: ast.For) -> None:
        with self.b.block() as end:
            if isinstance(node.iter, ast.Call) and self._builtin(node.iter) is range and not node.iter.keywords:
                self._over_range(node, end, [self.b.bare(x) for x in self._spread(node.iter.args)])
            else:
                self._unroll(node, end, self._iterable(node.iter))
            self.run(node.orelse)

    def _unroll(self, node: ast.For, end: Block, items: list[Any] | Lazy) -> None:
        outer, self._unrolled = self._unrolled, self._unrolled * len(items)
        try:
            for item in items:
                self._store(node.target, item)
                self._turn(node.body, end)
        finally:
            self._unrolled = outer

    def _over_range(self, node: ast.For, end: Block, bounds: list[Any]) -> None:
        if known(bounds) and len(range(*bounds)) * self._unrolled <= _UNROLLED_MAX:
            return self._unroll(node, end, list(range(*bounds)))
        range(*(1 for _ in bounds))  # it checks how many there are
        start, stop, step = (0, *bounds, 1) if len(bounds) == 1 else (*bounds, 1)[:3]
        for bound in bounds:
            self.b.value(bound, Kind.INT)
        self.b.demand(self.b.compare("!=", step, 0), "used a range whose step is 0")

        def has_more() -> Any:
            count = self.b.names[end]
            return self.b.select(self.b.compare(">", step, 0), *(self.b.compare(s, count, stop) for s in "<>"))

        # Tested before the loop and after each turn, so that the compiler sees when there is at least one.
        def turn() -> None:
            self._store(node.target, self.b.names[end])
            self._turn(node.body, end)
            self.b.names[end] = self.b.binary("+", self.b.names[end], step)
            self.b.leave(finished, has_more(), when=False)

        self.b.names[end] = self.b.to_int(start)
        with self.b.block() as finished:
            self.b.leave(finished, has_more(), when=False)
            self.b.loop(turn)
        del self.b.names[end]
