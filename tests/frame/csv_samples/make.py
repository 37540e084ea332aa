"""Writes the samples of csv_samples_test.cpp into the current folder.

Usage: make.py pandas|polars|duckdb

They are from pandas 1.5.3, Polars 1.44.2 and DuckDB 1.5.1, each with its default format.
"""
import importlib
import sys
from datetime import date, datetime, timezone
from typing import Any

DAY = datetime(2023, 1, 2, tzinfo=timezone.utc)
TABLE = {
    "id": [1, None, 2, 3],
    "price": [1.5, None, None, 1e20],
    "name": ['Doe, "J"\nx', None, None, "NA"],
    "ok": [True, None, False, True],
    "day": [date(2023, 1, 2), None, date(2023, 1, 3), None],
    "at": [DAY.replace(hour=13, microsecond=250000), None, None, DAY],
    "zip": ["02134", None, "10001", None],
}


def write_pandas(pd: Any) -> None:
    pd.DataFrame(TABLE).astype({"id": "Int64"}).to_csv("pandas.csv", index=False)
    pd.Series([3, 4]).to_csv("pandas-series.csv")
    pd.DataFrame([[0, 1, 2], [3, 4, 5]]).to_csv("pandas-matrix.csv")
    sales = pd.DataFrame({"shop": list("aabbab"), "month": [1, 2, 1, 2, 3, 3],
                          "v": [1.5, 2.5, 3.5, 4.5, 5.5, 6.5]})
    shops = sales.groupby("shop")
    sales.pivot_table("v", "shop", "month").to_csv("pandas-pivot-by-month.csv")
    sales.pivot_table(["v"], "shop", "month").to_csv("pandas-two-level-pivot.csv")
    shops.v.quantile([0.25, 0.5, 0.75]).unstack().to_csv("pandas-quantiles.csv")
    shops.size().to_csv("pandas-group-sizes.csv")
    shops.agg({"v": ["mean"], "month": ["max"]}).to_csv("pandas-two-level-header.csv")


def write_polars(pl: Any) -> None:
    pl.DataFrame(TABLE).write_csv("polars.csv")
    pl.DataFrame(TABLE).select("id", "ok").write_ndjson("polars.jsonl")
    sales = pl.DataFrame({"shop": list("aabb"), "year": [2022, 2023] * 2, "v": [1, 2, 3, 4]})
    sales.pivot("year", index="shop").write_csv("polars-pivot-by-year.csv")


def write_duckdb(duckdb: Any) -> None:
    duckdb.sql("set timezone = 'UTC'")
    columns = ", ".join(f'unnest(${name}) as "{name}"' for name in TABLE)
    duckdb.sql(f"select {columns}", params=TABLE).write_csv("duckdb.csv")
    duckdb.sql("select unnest([1, null]) as n").write_csv("duckdb-last-row-null.csv")


if __name__ == "__main__":
    WRITERS = {"pandas": write_pandas, "polars": write_polars, "duckdb": write_duckdb}
    WRITERS[sys.argv[1]](importlib.import_module(sys.argv[1]))
