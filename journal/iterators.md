# Iterators that hold no pin

Times are for `Vector<uint64_t>` on one thread of 32 vCPUs of AMD EPYC, a shared virtual machine that
was busy with other work. They are single runs, and moved by up to two times between runs. Those
without a command come from a loop over `ObjectSpace` that was not kept.

## The problem

`std::sort` needs `*it` to act like a `T&`, and an object stays in place only while it is pinned. A
read pin costs 17 to 28 ns and a write pin 43 to 46 ns, against well under 1 ns for an element of a
`std::vector`.

## The options

| Option | Read in order | Why not |
|---|---|---|
| A pin for each element | 17–28 ns | Too slow. |
| The iterator pins its chunk | 0.7–1.2 ns | Two threads that write different elements of one chunk deadlock, each holding the read pin that the other waits for. `flush()` in a loop throws or hangs. `reverse_iterator` returns a reference from a temporary, so it would dangle. |
| The iterator owns a copy of its chunk | 0.8–1.0 ns | Algorithms copy iterators all the time, and a copy misses the writes made through another. |
| Each thread keeps copies of short lines, checked by a version | 3–5 ns | Chosen. |

An iterator is then just a position. A thread has 32 lines of 1 KiB. A sequence has 256 versions,
which a writer raises after it changes a line. A writer also patches its own copy, or each swap in
`std::sort` would refetch two lines. The same path serves `v[i]`, which has no iterator to keep
anything in.

The third option came back as `scan()`. A single-pass range is never copied, so it can own a buffer
and hand out real references.

## Spans are copies too

A span straight into a pinned chunk summed at 0.68 and 1.17 ns an element in two runs, and a copy at
0.99 and 1.20. But a flush has to write the newest elements into the last chunk, so a caller who held
a span on it and flushed would wait for itself. The runtime also starts barriers of its own, which
would make that a hang with no `flush()` in sight. So no pin is held while a span's callback runs.
On remote data the copy does not show: spans run as fast as the transport.

## What did not work

The first version (`b8a97e9`) copied a line of 512 B only on its second miss, so that random reads
would not pay for copies. That made two trips through the pin for every 64 elements, and a remote
pass reached 58% of the transport. Lines of 1 KiB, copied at once when they are entered at an edge,
gave 73% to 81%. The resident time did not move, and the guess that it was waiting on memory was
wrong too: prefetching the next line left it at 4 to 5 ns. The loop is about 30 instructions an
element, which is why `scan()` exists.

Writes stay at the cost of a write pin, 50 ns, so `std::sort` takes 830 ns an element against 78.
Buffering writes in each thread would fix that, but other threads and the flush would have to find
those buffers. `Vector::sort` avoids the question by working on whole chunks
([container-crashes.md](container-crashes.md#sorting)).

## The newest line

Remote passes with iterators stayed at 66–70% of the transport, because the thread that iterates also
unseals. A loop nearly always wants the line that its thread copied last, so that one is now described
in five thread-local words, and is checked before the search by slot. Keeping it in the iterator would
not work: `reverse_iterator` reads through a fresh copy each time.

The first attempt did little. GCC put the new path out of line, with three taken branches an element.
Testing the line and its owner in one comparison gave a straight loop of 20 instructions. On an idle
machine a remote pass went from 1.54 to 1.85 GB/s forward, and from 1.48 to 1.73 backward. Spans gained
as much between those two commits, though, so the share that is due to this change is not known.

That version checked the line's version and then the sequence's end. An append raises the version and
then moves the end, so a reader could pass both and return the empty slot from its copy. The test of
concurrent appends caught it once, under AddressSanitizer. `AnElementIsNeverSeenBeforeItsValue` catches
it in every run.

## Longer lines, and a shorter check

A trip through the pin and the prefetcher for each line was still a large part of a loop's time. These are ns an
element, measured as in [private-copies.md](private-copies.md).

| | Forward | Backward | `v[i]` in order | Every ninth | At random |
|---|---|---|---|---|---|
| 32 lines of 1 KiB | 1.27 | 1.28 | 1.63 | 6.4 | 54 |
| 16 lines of 4 KiB | 0.95 | 0.91 | 1.22 | 3.7 | 61 |

The second row also has a shorter check. Each sequence's versions start at its ID, so an equal version implies the same
sequence, and the loop has six loads for nine. Lines of 2 KiB gave 1.35 for `v[i]`, and nothing for the stride.

- **The loop's place in memory matters as much as its length.** The same instructions took 0.95 or 1.5 ns,
  apparently by where they crossed a 64-byte boundary. Joining two of the three tests made the slow case rarer.
- **Dropping the prefetch of the next line was wrong**, although it had shown no gain with short lines. From
  memory, a backward pass went from 1.35 to 1.9 ns without it.
- **Copying at any edge hurt a binary search**, whose probes are powers of two: 690 ns became 1,100. A line is now
  copied at first sight only if its neighbour was just visited.
- With one slot for each line, two vectors read side by side could push each other out at every element, depending on
  their IDs. That came from reading the code, and a line now has two slots to choose from.

On remote data, iterators used 4.0 to 5.8 ns of CPU an element where spans used 3.1 to 4.6. That is 73% to 91% of the
spans' rate, against 66% to 81% before, and the spread is the loop's place and the machine's load. So the goal of 80% is
met only some of the time.

## Strings are one object each

A chunk of variable-size elements needs either a fixed count, which lets 64 large strings pass the
object limit, or an index from position to chunk, which has to be crash-safe. Treating each string as
a chunk of one element needs no new code or rules. It costs 400 ns a push against 66 ns, and about
1 µs an element in a remote scan. Data frames, which need dense strings, pack their own.
