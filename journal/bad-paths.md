# Paths that lose datagrams

## The problem

With UDP replies dropped, every miss went through six retries of doubling length before it used the stream: 280 ms
each, while the status said healthy. A path that carries only small packets was worse hidden. The empty probe got
through, so the server was cleared of suspicion a millisecond after each loss.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Go to the stream after some silence | It never sees a narrow path, which is not silent. |
| A padded probe | It tests one direction at one size. A large reply needs a new server. |
| Count losses by size | It needs thresholds, and after the verdict there is no traffic to show a healing. |
| **Send the lost request again** | |

The lost request has exactly the size, and asks for exactly the reply, that failed. So one mechanism covers a firewall, a
small MTU in either direction, and loss that is too heavy for a long train, and it works with every server. Five tries
take about 60 ms. A wrong verdict costs little, since streams are correct and the next reply ends it.

The cost is that small reads on a narrow path use the stream too: a read's size is not known beforehand. And if the lost
objects are erased, the path looks healed and is learnt again.

A stopped server looks the same as a blocked path. So the coordinator hears of it only after the server's stream has
answered in three intervals in a row.

The first version never reported in its test. The misses ended before the first report was due, and then nobody polled.
A read that goes to a stream now keeps the background thread stepping the heap.

## What a miss then costs

`lone-miss --longest-datagram N`, medians in µs, one run each, beside a bare TCP round trip between polling threads:

| | Idle machine | Busy machine |
|---|---|---|
| All datagrams lost | 29.0 against 14.3: 2.03 times | 30.3 against 16.6: 1.83 times |
| Those over 300 B lost | 29.8 against 14.0: 2.13 times | 31.2 against 16.4: 1.90 times |

The target is 2, so that narrowly missed it. The guess was the two hops to and from the background thread. Timestamps along one miss showed
another cost as large: the session looked over all of its state, 64 shards of credit included, before it sent the read and again after the reply.

| Median µs, alternating in one run on a busy machine | Before | The read goes at once, and that look waits up to 0.5 ms (423e2f5) |
|---|---|---|
| To the background thread | 2.5 | 2.2 |
| Until it is asked for | 1.8 | 0.4 |
| TLS and framing, both ways | 2.3 | 2.5 |
| The kernel and the server | 12.8 | 12.8 |
| Install, and back to the waiting thread | 1.0 | 1.1 |
| The whole miss | 20.6 | 19.4 |

Two more such runs gained 1.5 and 2.9 µs. On an idle Zen 3 machine the ratios are now 1.71, 1.84 and 2.01 with all datagrams lost, and 1.99, 1.81 and 1.88 with the large ones.
A stream that the waiting thread drives itself was not built. It needs a second connection to each server, and could save about 3 µs more.
The bare round trip takes 8.5 or 14 µs on the Zen 5 machine from one run to the next, probably with its two cores' place on the host, so one ratio there says little.

The tries are now fewer and further apart than described above, because they fed [overloads](overload.md).

## Loss after a stall

On an overloaded machine with 8% loss, misses took up to 2.8 s, in waves. Nothing bounded the estimate of the round trip, and each retry doubled
the wait, so six could take over a minute. A sample now counts as at most 200 ms, one wait is at most 500 ms, and a read that is late
after a second goes over the stream.
