"""Loads a Parquet file that is larger than RAM, and finds each zone's three dearest card trips.

Usage: python parquet_to_pandas.py TRIPS.parquet
"""

import sys

import duckdb
import pyarrow.parquet

import farheap

QUERY = """
    select zone, id, pickup, fare, rank() over (partition by zone order by fare desc, id) as place
    from trips where payment = 'card'
    qualify place <= 3 order by zone, place
"""


def main(path: str) -> None:
    with farheap.open("taxis", budget_bytes=64 << 20) as heap:
        trips = heap.frame("trips")
        if trips.count() == 0:
            file = pyarrow.parquet.ParquetFile(path, pre_buffer=False)
            trips.append(file.iter_batches(batch_size=8192))
        # The servers apply the filter, and send only the four columns.
        dearest = duckdb.connect(config={"memory_limit": "96MB", "threads": 2}).sql(QUERY).df()
    print(dearest.to_csv(index=False), end="")


if __name__ == "__main__":
    main(sys.argv[1])
