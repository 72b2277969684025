"""Finds what a script's loop carries from one round into the next, which a new process would lose.

The network and its optimizer do not count. The first is received, and the second is dropped on purpose.
"""

from __future__ import annotations

import ast
import inspect
import io
import linecache
import numbers
import sys
import sysconfig
from collections import ChainMap, deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from types import FrameType
from typing import Any

from .._seeds import all_objects
from .._tensors import is_torch

# The base classes of PyTorch's, Keras's and timm's schedules.
_SCHEDULES = {"LRScheduler", "_LRScheduler", "ReduceLROnPlateau", "LearningRateSchedule", "Scheduler"}
_LIBRARIES = (sysconfig.get_path("stdlib"), f"{Path(__file__).parents[1]}/")
_Loop = ast.While | ast.For


@dataclass(frozen=True)
class Caller:
    """One of the script's functions that is under way, or its top level."""

    variables: Mapping[str, Any]
    module: ast.Module
    loop: _Loop | None
    """The loop in which it is."""


def callers() -> list[Caller]:
    found, frame = [], inspect.currentframe()
    while frame and frame.f_code.co_name != "run_path":
        if _is_own(path := frame.f_code.co_filename):
            module = ast.parse("".join(linecache.getlines(path)))
            found.append(Caller(ChainMap(frame.f_locals, frame.f_globals), module, _loop_at(module, frame)))
        frame = frame.f_back
    return found


def carried(script: list[Caller]) -> Iterator[str]:
    """Describes each such thing. Call it when the script first asks for a task."""
    if any(caller.loop for caller in script):
        yield from schedules()
        for caller in script:
            yield from _iterators(caller.variables)
            yield from (f"the variable `{name}`" for name in _variables(caller))


def schedules() -> list[str]:
    def is_schedule(kind: type) -> bool:
        bases = (it for it in kind.__mro__ if it.__name__ in _SCHEDULES)
        return any(it.__module__.startswith(("torch.optim", "keras", "tf_keras", "timm")) for it in bases)

    kinds = filter(is_schedule, set(map(type, all_objects())))
    return sorted(f"the learning-rate schedule {kind.__name__}" for kind in kinds)


def schedules_of_lightning() -> list[str]:
    """Lightning builds them inside `fit`, and FLARE's callback then gives them the last round's state."""
    callbacks = sys.modules.get("nvflare.app_opt.lightning.callbacks")
    return schedules() if callbacks and callbacks.RestoreState in set(map(type, all_objects())) else []


def _is_own(path: str) -> bool:
    is_library = path.startswith(_LIBRARIES) or "site-packages" in path or not path.endswith(".py")
    return path == sys.argv[0] or not is_library


def _loop_at(module: ast.Module, frame: FrameType) -> _Loop | None:
    first, line = frame.f_code.co_firstlineno, frame.f_lineno
    loops = (it for it in ast.walk(module) if isinstance(it, _Loop))
    return next((it for it in loops if first <= it.lineno <= line <= (it.end_lineno or 0)), None)


def _own_attributes(value: Any) -> dict[str, Any]:
    """Those of an object whose class is the script's own."""
    path = getattr(sys.modules.get(type(value).__module__), "__file__", None)
    return dict(getattr(value, "__dict__", {})) if path and _is_own(path) else {}


def _iterators(variables: Mapping[str, Any]) -> Iterator[str]:
    for name, value in variables.items():
        for path, it in [
            (name, value),
            *((f"{name}.{key}", it) for key, it in _own_attributes(value).items()),
        ]:
            is_file = isinstance(it, io.IOBase) or type(it).__module__ in ("_csv", "csv")
            is_finished = inspect.isgenerator(it) and it.gi_frame is None
            if isinstance(it, Iterator) and not (is_file or is_finished):
                yield f"the position of the iterator `{path}`"


def _variables(caller: Caller) -> Iterator[str]:
    """Those that the loop reads before it sets them, and numbers that it works out from their last values."""
    variables, module, loop = caller.variables, caller.module, caller.loop
    shared = {name for it in ast.walk(module) if isinstance(it, ast.Global) for name in it.names}
    names = shared & set(map(ast.unparse, _updated(module)))
    if loop:
        stored = {
            it.id for it in ast.walk(loop) if isinstance(it, ast.Name) and isinstance(it.ctx, ast.Store)
        }
        names |= stored & set(_read_first(loop, set()))
        names |= set(_consumed(loop)) - stored
        for target in _updated(loop):
            match target:
                case ast.Subscript(slice=ast.Constant("lr")):
                    yield ast.unparse(target)
                case ast.Subscript(ast.Name(name), ast.Constant(key)) if name not in stored:
                    if isinstance(table := variables.get(name), dict) and _is_number(table.get(key)):
                        yield ast.unparse(target)
                case ast.Attribute(ast.Name(name), key) if name not in stored:
                    if _is_number(getattr(variables.get(name), key, None)):
                        yield ast.unparse(target)
    yield from sorted(name for name in names if name in variables and _is_plain(variables[name]))
    for name, value in variables.items():
        if counters := [key for key, it in _own_attributes(value).items() if _is_number(it)]:
            source = ast.parse("".join(linecache.getlines(inspect.getfile(type(value)))))
            classes = (it for it in ast.walk(source) if isinstance(it, ast.ClassDef))
            own = (it for it in classes if it.name == type(value).__name__)
            updated = {ast.unparse(target) for it in own for target in _updated(it)}
            yield from (f"{name}.{key}" for key in counters if f"self.{key}" in updated)


def _updated(code: ast.AST) -> Iterator[ast.expr]:
    """The targets of assignments such as `step += 1` and `rate = rate / 2`."""
    for node in ast.walk(code):
        if isinstance(node, ast.AugAssign):
            yield node.target
        elif isinstance(node, ast.Assign):
            parts = {ast.unparse(it) for it in ast.walk(node.value) if isinstance(it, ast.expr)}
            yield from (target for target in node.targets if ast.unparse(target) in parts)


def _consumed(loop: _Loop) -> Iterator[str]:
    """The lists and queues from which it takes items away."""
    for node in ast.walk(loop):
        match node:
            case ast.Call(ast.Attribute(ast.Name(name), "pop" | "popleft" | "rotate")):
                yield name
            case ast.Subscript(ast.Name(name), _, ast.Del()):
                yield name


def _read_first(node: ast.AST, known: set[str]) -> Iterator[str]:
    """The names that `node` may read while they are not `known`. It adds to those the names that it sets."""
    parts: list[ast.AST]
    match node:
        case ast.Name(name, ast.Store()):
            known.add(name)
            return
        case ast.Name(name):
            yield from {name} - known
            return
        case ast.If(test, body, others):
            yield from _read_first(test, known)
            branches = set(known), set(known)
            for statements, own in zip((body, others), branches, strict=True):
                yield from (name for it in statements for name in _read_first(it, own))
            known |= set.intersection(*branches)
            return
        case ast.AugAssign(ast.Name(name), _, value):
            parts = [ast.Name(name, ast.Load()), value]
        case ast.Assign(targets, value):
            parts = [value, *targets]
        case ast.ListComp() | ast.SetComp() | ast.DictComp() | ast.GeneratorExp():
            known, parts = set(known), [*node.generators, *ast.iter_child_nodes(node)]
        case _:
            parts = list(ast.iter_child_nodes(node))
    for part in parts:
        yield from _read_first(part, known)


def _is_number(value: Any) -> bool:
    return isinstance(value, numbers.Real)


def _is_plain(value: Any) -> bool:
    """A network or a tensor is usually set again only to move it, as in `x = x.to(device)`."""
    is_array = hasattr(type(value), "__array__") and not is_torch(value)
    return value is None or _is_number(value) or is_array or isinstance(value, list | tuple | deque)
