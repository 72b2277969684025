"""The columns' signed names, and a site's records in their order.

Nobody sees another hospital's table, so only the names can show that all mean the same by a position.
They are in the study's settings, where a hospital reads them, and in its model, where a result finds them.
"""

from __future__ import annotations

import json
import sys
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np

import wardround
from wardround._records import Floats, to_floats


def signed(columns: int | Iterable[str]) -> tuple[int, dict[str, list[str]], wardround.Weights]:
    """The number of columns, with the settings and the tensors that name them. A number alone has none."""
    if isinstance(columns, int | np.integer) and columns > 0:
        return int(columns), {}, {}
    names = list(columns) if isinstance(columns, Iterable) and not isinstance(columns, str) else []
    if not names or not all(isinstance(name, str) for name in names) or len(set(names)) < len(names):
        raise ValueError("pass a list with a different name for each column, or their number above 0")
    text = json.dumps(names).encode()
    return len(names), {"column_names": names}, {"column_names": np.frombuffer(text, np.uint8).copy()}


def names_in(model: wardround.Weights) -> list[str] | None:
    return json.loads(model["column_names"].tobytes()) if "column_names" in model else None


def in_signed_order(inputs: Any, task: wardround.Task, count: int) -> Floats:
    """A row of `count` finite numbers for each record. A table's columns are picked by their names."""
    names, own = task.settings.get("column_names") or names_in(task.weights), _names_of(inputs)
    if names_in(task.weights) not in (None, names):
        raise ValueError(
            f"the study continues a model with the columns {names_in(task.weights)}, but has signed {names}; "
            "sign a study whose `terms` has the model's names, in that order"
        )
    if own is None:
        rows = to_floats(inputs, missing=np.nan)
    elif names is None:
        raise ValueError(
            "the records have named columns, but the study signed no names, so another site's may be in "
            "another order. Sign a study whose `terms` has the list of names. Or agree on one order with "
            "all sites, and pass a plain array, as in `frame[order].astype(float).to_numpy()`"
        )
    elif wrong := [name for name in names if own.count(name) != 1]:
        raise ValueError(f"the study needs exactly one column of each of these names: {wrong}")
    else:
        check_order(*(inputs[name] for name in names))
        rows = np.column_stack([column(inputs, name) for name in names])
    if rows.ndim != 2 or rows.shape[1] != count:
        raise ValueError(f"pass a row of {count} columns for each record, not the shape {rows.shape}")
    if not (is_finite := np.isfinite(rows).all(axis=0)).all():
        index = int(is_finite.argmin())
        raise ValueError(
            f"column {label(names, index)} has {'missing' if np.isnan(rows[:, index]).any() else 'infinite'} "
            "values. Pass a row of finite numbers for each record; fill in the others, or drop their records"
        )
    return rows


def has_column(table: Any, name: str) -> bool:
    return name in (_names_of(table) or table)


def column(table: Any, name: str) -> Floats:
    """One column of a table, with NaN for what is missing."""
    try:
        return to_floats(table[name], missing=np.nan)
    except (TypeError, ValueError) as error:
        raise ValueError(f"column `{name}` must hold numbers: {error}") from error


def outcomes(values: Any, inputs: Any) -> Floats:
    flags = beside(values, inputs)
    if not len(flags):
        raise ValueError("this site has no records; check how it selects them, or leave it out of the study")
    if np.isnan(flags).any():
        raise ValueError("pass one outcome, 0 or 1, for each record; drop those whose outcome is missing")
    if not np.isin(flags, (0, 1)).all():
        raise ValueError("some outcomes are neither 0 nor 1; code an event as 1, and all else as 0")
    return flags


def require_both_outcomes(records: int, events: int) -> None:
    if events in (0, records):
        raise ValueError(
            f"the outcome is {int(events > 0)} in all {records} records, so there is only one class, "
            f"{'with nothing but events' if events else 'with no events'}, and no fit exists; "
            "check how the sites code the outcome, or include more sites"
        )


def beside(values: Any, inputs: Any, *, allows_times: bool = False) -> Floats:
    """One value for each record of `inputs`, with NaN for what is missing."""
    numbers = to_floats(values, missing=np.nan, allows_times=allows_times)
    records = len(next(iter(inputs.values())) if isinstance(inputs, Mapping) else inputs)
    if numbers.shape != (records,):
        raise ValueError(f"pass one outcome for each of the {records} records, not the shape {numbers.shape}")
    for other in inputs.values() if isinstance(inputs, Mapping) else [inputs]:
        check_order(values, other)
    return numbers


def check_order(*parts: Any) -> None:
    """Records are matched by their positions, so pandas' indexes must not show different orders."""
    pandas = sys.modules.get("pandas")
    indexes: list[Any] = []
    for index in (it.index for it in parts if pandas and isinstance(it, pandas.Series | pandas.DataFrame)):
        if any(index.equals(other) for other in indexes):
            continue
        if any(other.isin(index).all() for other in indexes):
            raise ValueError(
                "the index of a column or of the outcomes has the records in another order than the rest; "
                "align them, as in `outcomes.loc[inputs.index]`, or pass a plain array"
            )
        indexes.append(index)


def label(names: Sequence[str] | None, index: int) -> str:
    return f"`{names[index]}`" if names else f"{index} (counting from 0)"


def _names_of(inputs: Any) -> list[Any] | None:
    """Those of a dictionary, a structured array, or a table of Arrow, pandas or Polars."""
    if isinstance(inputs, Mapping):
        return list(inputs)
    if isinstance(inputs, np.ndarray):
        return list(inputs.dtype.names) if inputs.dtype.names else None
    if not hasattr(inputs, "columns"):
        return None
    # pandas would take an attribute that it lacks for the name of a column.
    names = list(inputs.column_names if hasattr(type(inputs), "column_names") else inputs.columns)
    # pandas numbers the columns of a frame that was given no names.
    return None if names == list(range(len(names))) else names
