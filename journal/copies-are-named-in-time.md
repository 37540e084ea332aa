# A copy names its objects while its element still owns them

## The problem

[An object lives while any field names it](fields-keep-their-objects.md), but that held only for reads that decode under a pin which every removal waits for.
A program with two writers and five readers followed each copy at once, for 0.7 s a call:

| Read | Copies of freed objects | Why |
|---|---|---|
| `HashMap::get`, `Cache::get`, `Ptr::load`, a list's iterator | 0 | They decode under such a pin. |
| A vector's `at` and iterators | 93 to 108 | The line cache takes no pin. |
| A queue's `front`, `at` and `scan` | 53 to 145 | A pop takes only a read pin. |
| A map's loop and `erase_if`, a list's `remove_if` and `for_each_sound` | 54 to 171 | They copy the bytes, let go, and then decode. |
| `get_or_compute` | 122 to 217 | Those who wait get bytes. |
| `read`, `for_each_chunk` and a packed `scan()` | 48 to 398, and every time with one thread | No field's constructor ran at all. |

The first guess was that a loop's pages are stale. They are not: a scan checks each entry as it gives it, so only the moment before the decoding was open.
All these counts are now 0.

## Options

| Option | Why or why not |
|---|---|
| Frees wait for every read that is under way | A read may wait for the pool, so `exists()` and `flush()` would depend on other threads' misses. |
| A clock of frees, and a retry if it has moved | A busy writer elsewhere starves the reader. |
| Name, and then find the element unchanged | Chosen for one element. IDs are never reused, so equal bytes prove that the objects had an owner after they were named. |
| The same for a chunk | One busy element would starve it. A run is noted under its pin, and then cut to what has not been removed. |

For runs, three versions were built:

| Version | Result |
|---|---|
| Name every field | A scan went from 2 to 600 ns an element, and a queue's pops overtook nearly every scan: 1,443 reads, down from 2.2 million. |
| Keep the bytes, and let the next free name them all | Scans were fast again, but every free beside one paid for a whole chunk. |
| Keep the bytes, and let each free search them for its own object | Chosen. A free pays one search of a chunk for each open scan. |

## Threads that copy one shared object

All fields on an object shared one spin lock, and a `SharedField` exists to be in many values. Each shard of the table now has 16 lanes, picked by a field's address.
A copy locks one lane. A free, and the end of a field that has inherited a claim, lock all 16.

## Costs

Nanoseconds of CPU time for each of 20,000 resident values with one field: the range of three alternating runs on four cores of an overloaded machine.
Release 0.6.0 was built with `-O3` and the others with `-O1`, which flatters it.

| Call | 0.6.0 | One lock, every field named | Now |
|---|---|---|---|
| `scan()` | 1.8 to 2.9 | 594 to 654 | 2.5 to 3.1 |
| A vector's iterator | 16 to 26 | 490 to 586 | 480 to 578 |
| A map's iterator | 374 to 515 | 916 to 1,014 | 1,005 to 1,095 |
| `get` | 287 to 371 | 705 to 794 | 654 to 766 |
| `get` on four threads, of values that share an object | 323 to 480 | 4,774 to 6,255 | 786 to 917 |

So a loop over a sequence of such values should use `scan()`. Values with no owning field pay nothing that showed.
