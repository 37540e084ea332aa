"""Answers the questions of pandas_test.cpp with pandas, as one CSV file each.

Usage: pandas_answers.py FOLDER TRIPS.csv|plain|odd

With a word in place of a file of trips it makes one up, as FOLDER/trips.csv.
"""

import sys
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

TIMES = ["pickup_datetime", "dropoff_datetime"]


def make_trips(rows: int) -> Any:
    random = np.random.default_rng(7)

    def with_nulls(values: Any, dtype: str) -> Any:
        return pd.Series(values, dtype=dtype).mask(random.random(rows) < 0.03)

    pickup = pd.to_datetime(random.integers(-(10**9), 2 * 10**9, rows), unit="s")
    flags = ["N", "Y", "a, b", 'say "hi"', "two\nlines", "naïve"]
    return pd.DataFrame(
        {
            "vendor_id": random.integers(1, 4, rows),
            "pickup_datetime": pickup,
            "dropoff_datetime": pickup + pd.to_timedelta(random.integers(0, 4000, rows), "s"),
            "passenger_count": with_nulls(random.integers(0, 7, rows), "Int64"),
            "trip_distance": with_nulls(random.exponential(3, rows), "float64"),
            "store_and_fwd_flag": with_nulls(random.choice(flags, rows), "object"),
            "pickup_location_id": with_nulls(random.integers(1, 300, rows), "Int64"),
            "dropoff_location_id": random.integers(1, 400, rows),
            "fare_amount": np.round(random.normal(12, 9, rows), 2),
            "tip_amount": with_nulls(np.round(random.exponential(2, rows), 1), "float64"),
            "congestion_surcharge": with_nulls(random.choice([0, 2.5], rows), "float64"),
        }
    )


def make_odd(trips: Any) -> Any:
    """The same columns, with extremes, long runs of nulls, and texts that are nearly alike."""
    random = np.random.default_rng(8)
    rows = len(trips)

    def among(values: list[Any], dtype: str) -> Any:
        return pd.Series([values[i] for i in random.integers(0, len(values), rows)], dtype=dtype)

    long = "p" * 300
    texts = [None, " ", "N", "N ", "n", "é", "語", long, long + "a", long + "é", long[1:], "\n", ","]
    edges = ["1900-02-28 23:59:59", "1969-12-31 23:59:59", "2000-02-29", "2150-01-01"]
    pickup = pd.Series(random.choice(pd.to_datetime(edges), rows))
    pickup += pd.to_timedelta(random.integers(-2, 3, rows) * 500_001, "us")
    odd = trips.assign(
        vendor_id=among([-(2**40), -1, 0, 8191, 8192, 2**40], "int64"),
        pickup_datetime=pickup,
        dropoff_datetime=pickup + pd.to_timedelta(random.integers(-1, 2, rows), "s"),
        passenger_count=trips.passenger_count.mask(trips.index < rows // 2) - 3,
        trip_distance=among([None, 0.0, -0.0, 5e-324, 1e-7, 0.1, 700.0, 1e300], "float64"),
        store_and_fwd_flag=among(texts, "object"),
        fare_amount=among([-1e15, -0.5, -0.0, 0.0, 20.0, 20.000000000000004, 2.0**52], "float64"),
        congestion_surcharge=among([None] * 999 + [2.0**-20], "float64"),
    )
    return odd.assign(dropoff_location_id=np.where(odd.index % 2, 7, odd.dropoff_location_id))


def summarise(trips: Any, keys: list[str], value: str) -> Any:
    folds = ["size", "count", "sum", "mean", "min", "max"]
    return trips.groupby(keys, dropna=False)[value].agg(folds).reset_index().sort_values(keys)


def rank(trips: Any, keys: list[str]) -> Any:
    groups = trips.assign(everything=0).groupby(keys, dropna=False)
    ranked = groups.agg(
        median=("tip_amount", "median"),
        flags=("store_and_fwd_flag", "nunique"),
        most=("fare_amount", "max"),
        p90=("tip_amount", lambda tips: tips.quantile(0.9)),
        riders=("passenger_count", lambda riders: riders.quantile(0.25)),
        fares=("fare_amount", "nunique"),
    )
    return ranked.reset_index().sort_values(keys)


def move_times(trips: Any) -> Any:
    time = trips.pickup_datetime
    return pd.DataFrame(
        {
            "later": time + pd.Timedelta(minutes=90),
            "earlier": time - pd.Timedelta(days=400),
            "quarter": time.dt.floor("15min"),
            "tipped": time + pd.to_timedelta(-trips.tip_amount, "s").dt.round("us"),
        }
    )


def compute(trips: Any) -> Any:
    time = trips.pickup_datetime.dt
    seconds = (trips.dropoff_datetime - trips.pickup_datetime).dt.total_seconds()
    return pd.DataFrame(
        {
            "seconds": seconds,
            "speed": trips.trip_distance * 3600 / seconds,
            "date": time.year * 10000 + time.month * 100 + time.day,
            "minute": (time.weekday * 24 + time.hour) * 60 + time.minute,
            "modulo": ((trips.vendor_id - trips.passenger_count) % 4).astype("Int64"),
            "curve": np.sqrt(trips.fare_amount) + np.log(trips.fare_amount.abs() + 1),
            "wave": np.arcsin(np.sin(seconds) * np.cos(seconds)) * np.exp(-trips.trip_distance),
            "dollars": np.floor(trips.fare_amount).astype("int64"),
            "surcharge": trips.congestion_surcharge.fillna(-1),
            "size": np.where(trips.passenger_count > 2, "group", "small"),
        }
    )


def answer(trips: Any) -> dict[str, Any]:
    dear = (trips.fare_amount > 20) | (trips.tip_amount >= 5)
    by_pickup = trips.groupby("pickup_location_id").tip_amount.mean().rename("usual_tip")
    usual = by_pickup.reset_index().astype({"pickup_location_id": "int64"})
    usual = usual.rename(columns={"pickup_location_id": "dropoff_location_id"})
    numbered = trips[["dropoff_location_id", "fare_amount"]].assign(row=range(len(trips)))
    flag = "store_and_fwd_flag"
    return {
        "all": trips,
        "filter": trips[dear & (trips.pickup_datetime < "2019-01-20")],
        "computed": compute(trips),
        "times": move_times(trips),
        "ranked": rank(trips, ["everything"]).drop(columns="everything"),
        "ranked_by_place": rank(trips, ["pickup_location_id", "vendor_id"]),
        "ranked_by_distance": rank(trips[trips.trip_distance < 0.05], ["trip_distance", flag]),
        "window": pd.concat([trips, trips]).iloc[len(trips) * 2 // 3:],
        "by_passengers": summarise(trips, ["passenger_count"], "trip_distance"),
        "by_flag": summarise(trips, [flag, "vendor_id"], "congestion_surcharge"),
        "by_route": summarise(trips, ["pickup_location_id", "dropoff_location_id"], "tip_amount"),
        "distinct": trips[[flag, "passenger_count"]]
        .drop_duplicates()
        .sort_values([flag, "passenger_count"]),
        "sort": trips.sort_values(["passenger_count", "tip_amount"], ascending=[True, False]),
        "top": trips.sort_values("fare_amount", ascending=False, kind="stable").head(25),
        "inner_join": numbered.merge(usual, on="dropoff_location_id").sort_values("row"),
        "left_join": numbered.merge(usual, on="dropoff_location_id", how="left"),
    }


def main() -> None:
    folder = Path(sys.argv[1])
    source = Path(sys.argv[2])
    if not source.suffix:
        made = make_trips(20_000)
        source = folder / "trips.csv"
        (make_odd(made) if sys.argv[2] == "odd" else made).to_csv(source, index=False)
    trips = pd.read_csv(source, parse_dates=TIMES, float_precision="round_trip")
    with np.errstate(invalid="ignore"):
        for name, table in answer(trips).items():
            table.to_csv(folder / f"{name}.csv", index=False, float_format="%.17g")


if __name__ == "__main__":
    main()
