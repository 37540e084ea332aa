# Event loops

## The problem

A service on Boost.Asio had to spin on `Pipeline::poll`, at a whole core for each thread, and a request could wait for the heap's whole timeout. Creating a key or flushing blocked the thread.
The targets were the 200 µs budget at 2 M accesses/s, and under 5% of a core when idle.

Figures are from `farheap-bench main-job --rate event-loops@RATE`, on 16 cores of a 32-vCPU virtual machine whose other cores were compiling.

## What wakes a loop

| Option | |
|---|---|
| An eventfd, written by whoever ends a wait | Not built. Every fetch, guard and sweep would have to look for sleepers, which pipelines that poll would pay for. |
| The links' sockets in an epoll set | Not built. Any thread may take a reply from any socket, and streams, guards, credit and room have none. So it needs the timer anyway, and saves at most an eighth of a wait. |
| One timer, set as any waiting thread would nap | Chosen. A nap is an eighth of the wait so far, and at most 2 ms. Each wake is an ordinary turn, so it also repeats late reads. |

On this machine it takes 8 or 9 µs to set a timer, which then rings 20 to 30 µs late. One that is set in the past takes 0.8 µs and rings in 2, so the same timer also serves to say "poll now".

How long to stay awake with a miss in flight, in one run of 3 s each:

| Awake for | p99 at 1 M/s (cores) | At 0.3 M/s | At 16,000/s |
|---|---|---|---|
| 60 µs | 235 (6.9) | 467 (3.3) | 589 (0.32) |
| 250 µs, chosen | 189 (6.9) | 203 (3.2) | 448 (0.29) |
| `pipelines`, which never sleep | | 102 (7.2) | 236 (7.0) |
| `sleeping-threads` | | | 433 (0.23) |

With nothing in progress it stays awake for 60 µs. Staying for 300 in both cases took 0.57 cores at 16,000/s, and made little difference at 2 M/s (140 against 150 µs).

## What a deadline does

A visit that is with a keeper is taken back through its receipt, as a slow one always was. The hard case is one that has become a task, and is inside an ordinary call.

- Leaving that task behind is simple, but an outage would pile up one for each request until the heap's timeout.
- Instead the task is *cut short*: each of its waits ends as it would at the heap's timeout, a path that already changes nothing. An operation is done only when its task has ended, so its outcome is exact.
  The same rule gave `insert`, `put`, `erase` and `flush` their deadlines. `Loop::call` has none, because other containers' waits were not checked for it.

A wait for credit is timed by the session, so it has to be withdrawn there. One withdrawn request stays for each shard. Otherwise callers with short deadlines would never make the pool look for room.

## Wrong guesses

- **That every timed wait would end if it was woken early.** The wait for a fetch compared the clock with its own deadline, and spun. The tests use a timeout of an hour, so they hung on it.
- **That a batch's first error would do.** In the simulator an expired visit hid another's exception. A deadline's error now gives way to any other.
- **That a timer could stand in for each arrival in the benchmark.** That alone took the p99 at 2 M/s from 150 to 326 µs. Now a timer only wakes a loop that sleeps, and one that is awake reads the clock.

## Results

| | p50, µs | p99, µs | Bad seconds | Cores |
|---|---|---|---|---|
| 2 M/s for 60 s, three runs | 57, 54, 57 | 132, 130, 135 | 1, 2, 0 | 7.7 |
| `pipelines` at 2 M/s, for 10 s | 45 | 111 | 0 | 7.6 |
| 16,000/s, for 10 s | 179 | 360 | All | 0.29 |
| One query and one flush a second, two runs | 532, 504 | 680, 641 | | 0.021, 0.016 |

The example, with three threads and no cgroup, used 0.3% of a core when idle, and 13% with 60 requests waiting for a paused pool. Those ended within 2 ms of their deadlines.

From about 0.3 M/s down, the budget is missed, as it is with sleeping threads. At 2 M/s the loops hardly ever sleep.
