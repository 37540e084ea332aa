# What a read request costs, call by call

## The problem

A keeper of the main job spent [two fifths of its time](late-queries.md) sending requests and taking in replies, and a trip took 38 µs, of which 10 are injected. The plan was io_uring.

**The kernel's part is at its floor, and io_uring is slower.** Plainer system calls save about half a microsecond on each side, and a second look in each turn takes 7% off the late queries.
Together that is about 3 µs of a query's mean, by adding the rows below, and it was not timed as a whole. The target needed far more.

"Idle" is a Zen 3 virtual machine with nothing else on it, whose host was slow or crowded in every run. "Shared" is a Zen 5 whose other cores were compiling.

## Bare calls

[request-probe.cpp](request-probe.cpp) sends 186 B and gets 2,300 B back in one train, between two cores. Its variants take turns every 64 requests. These are medians in ns on the idle machine,
with about 30 for the clock. A second pair of cores agreed within 5%, and the shared machine ranked the variants alike.

| | Client: send | Empty look | Full look | Server: empty look | Full look | Send | Trip |
|---|---|---|---|---|---|---|---|
| `recvmmsg` and `sendmmsg`, as it was | 3,176 | 621 | 1,272 | 611 | 1,163 | 4,018 | 8,656 |
| `recvmsg` and `sendmsg` | 3,176 | 591 | 1,202 | 572 | 1,092 | 3,917 | 8,366 |
| **`recvfrom` and `sendto`**, which the rest vary | 3,176 | 421 | 901 | 400 | 871 | 3,707 | 7,614 |
| A connected socket at the server | 3,156 | 421 | 892 | 400 | 742 | 3,336 | 7,173 |
| No UDP checksum on requests | 3,166 | 421 | 902 | 400 | 862 | 3,707 | 7,574 |
| Two datagrams, with no GSO | 3,175 | 411 | 1,543 | 400 | 862 | 6,823 | 10,529 |
| A reply of one packet | 3,166 | 421 | 842 | 400 | 862 | 3,556 | 7,484 |
| A request of 100 B; of 500 | 3,156; 3,196 | | | | | | 7,584; 7,604 |
| The server pauses 1 µs between looks | 3,166 | 420 | 882 | 400 | 872 | 3,707 | 8,526 |
| io_uring sends, on a registered file | 3,446 | 411 | 902 | 400 | 872 | 3,697 | 7,815 |
| io_uring receives at the client: multishot, provided buffers | 3,356 | **40** | 1,633 | 400 | 872 | 3,867 | 8,807 |
| The same at the server | 3,337 | 421 | 902 | **40** | 1,543 | 3,907 | 8,526 |

A send to the sender's own socket takes 2,966, so other cores' cache lines are not the cause. Its profile has some 140 kernel functions, and none has over 4%.
Both kernels use Safe RET, which makes every return a mispredicted branch. So the likely rule is that **a call costs by the number of functions that it passes through**, and the table fits that.

io_uring's empty look is free, but a full one still enters the kernel, and costs 0.7 µs more. Each sender also pays 0.2 to wake the ring. It would break even at about 2.5 empty looks for a reply, and a keeper makes 0.7.
One call that both sends and receives could save one entry, which is 0.2 µs, and a send through the ring costs 0.3 more. So it was not built, and neither was a second path for containers that forbid it.

## The same request inside the job

[cost-of-a-request.patch](cost-of-a-request.patch) is a laboratory like [the last](late-queries.md#the-method), made against "List a new pool's needless wait for recovery". It times each stage in client and servers, and `lab_m.py` fits the knobs. It must never ship.

| Mean µs | Idle, at 9.1 M/s | Shared, at 14.1 |
|---|---|---|
| Sealing and sending | 6.0 | 5.5 |
| From the start of that until the server has the request | 9.9 | 7.9 |
| Opening, finding 8 to 10 objects, and sealing | 4.1 | 3.1 |
| Held for longer than the injected 10 | 1.1 | 1.7 |
| The server's send | 7.0 | 5.3 |
| **Until that has ended**; the share over 50 µs | **32.5**; 4% | **30.8**; 2% |
| **Until the keeper looks**; the share over 50 µs | **41.7**; 23% | **34.8**; 3% |
| Receiving and opening | 4.0 | 2.0 |
| Checking and installing | 1.6 | 1.4 |
| An empty look, of which there are 0.7 to 0.8 | 0.9 | 0.7 |

The shared column averages over knobs that add 1 µs to the send and 3.5 to the trip. On the idle machine every call takes nearly twice its bare time. Cold caches and busy sibling threads are the suspects, and were not told apart.

Two knobs give the rate of exchange, on the shared machine. Wasting 2 µs of the keeper in each request adds 5.9 to a query's mean, and holding each reply 5 µs longer adds 5.2. So **a keeper's microsecond is worth three of the trip's**.

## Each change by itself

*Late* is the change in the share of queries over 200 µs, in hundredths of its logarithm, with a standard error of 2 to 4. *Mean* is a query's, in µs, with one of 0.3 on the shared machine and 0.5 to 0.8 on the idle one.

| Change | The stage | Late; mean | |
|---|---|---|---|
| The client calls `recv`, unless two replies can have come | A full look −0.44 µs, an empty one −0.13 | Shared: +2; −1.4 | Kept |
| The same, only with one request in flight | −0.05, −0.18 | Idle: +2; +0.2 | Two are usually in flight. |
| The server takes a lone request with `recvfrom`, and sends a lone reply without `sendmmsg` | The trip −0.5 µs, or −0.9 if it never takes a batch | Idle: −5; −0.6 | Kept, for a look within 10 µs of an empty one |
| An idle worker polls its streams every 6 µs, not after each look | The trip −0.2 | Idle: +1; −0.3 | Kept, with 4 µs |
| **A turn also looks for a due reply before it collects** | The keeper's delay −0.8, shared | Idle: **−7**; −0.7. Shared: −6, 0 and −13; −0.6, 0 and −0.7 | Kept |
| It also looks between its send and its hits | −0.9 | Shared: −4, +4; 0, +0.1 | Dropped |
| The first look waits for the whole fastest trip | +11.7, as the estimate feeds on itself | Shared: +2; +9.7 | Dropped |
| It sends only as misses start | | Idle: −5; −0.8. Shared: +2, −4, +2; −0.2, 0, −0.2 | Dropped, as too small to show on both |
| Gathering until there are 8 reads, or for 48 µs | | Idle: +1; −0.3. Shared: −2; −2.0 | Dropped |
| Until there are 12, or for 64 µs | | Idle: −6; +3.4. Shared: −8; −0.7 | Dropped |
| For 48 µs, whatever the count | | Idle: +1; +4.4. Shared: −6; +3.5 | Dropped |
| An idle worker yields after 200 µs, not 30 | The trip −0.1 | Idle: −4; −1.2 | Dropped. Shared cores need the yield. |
| An idle worker pauses 2 µs between looks, to spare a sibling thread | The trip +2.0, and the keeper's calls no faster | Shared: +8; +1.9 | Dropped |
| A worker spins for a held reply; starts no step within 4 µs of one | The trip −0.3; −0.3 | | Dropped. They only make the injection more exact, and no user has it. |

"Gather by the count of reads, and send only as misses start" has two of the losers, and "Go back to gathering by time" removes them. The patch has the rest.

An earlier try at a second look [had lost](late-queries.md#the-variants). It looked too soon, and its visits then waited behind the turn's send and hits. This one waits for the fastest trip, and its visits end before anything is collected.

`recv` cannot report the length of the packets that GRO has joined. Every packet starts with its channel's random id, so the client finds the second one by that, and the control message has gone from both of its calls.
A server that has a wildcard address or serves metrics needs control messages, and so still receives with `recvmmsg`.

| Priced, and not built | Would save | Why not |
|---|---|---|
| A connected socket for each busy client | 0.5 µs of the trip | It would take that client's requests too, so a worker would poll many sockets. |
| A checksum in two lanes; no copy to join fragments; no copy of a value that is only read | An estimated 0.3% of a keeper each | By the profile, no instruction loop of the miss path has over 0.9%. |

A polled socket already has no epoll callback, and replies already use GSO and GRO.

## A thousand clients

**Both targets are still missed, and these changes show no gain beyond the noise.** The rows are `hot-server-thin` on the shared machine, in runs of 2 or 3 s that took turns. "After" has other changes of the same day too.

| µs | Before | After |
|---|---|---|
| At 55,000 requests a second for each worker, nine runs: the p50's median | 13.5 | 13.5 |
| The p99's median and range | 59; 39 to 165 | 60; 42 to 164 |
| Its ratio to the echo's, where 1.5 is wanted | 2.2; 1.5 to 5.9 | 2.0; 0.9 to 4.6 |
| At 80,000, three runs: the p99, where 500 is allowed | 66, 66, 73 | 55, 45, 73 |

By a profile, such a request takes 4.4 µs to send, and about 1.7 in a chain of six cache misses from its channel to its object. That chain is what is left to cut.

One run of each kind lost requests, 217 before and 116 after, both in the first seconds after the load. A worker sheds what waits beyond 512, so this fits a stall of over 10 ms.
It is presumably [the one seen before](server-steps.md#still-unbounded), and was not traced.

`hot-server --clients 1000 --rate 7e5` ran twice on the idle machine, without the second look, and its host kept the senders from their cores for 42% and 6% of the time. The first fell behind.
The second kept the rate, with workers 84% busy, and its best second had a p99 of 408 µs where 150 is wanted. A thin run beside the first lost 1 to 4% of its requests. So those say little.
At half size on the shared machine, with 500 clients and four workers at 350,000 a second, one run had a p99 of 132 µs, with workers 71% busy.

## Wrong guesses

- That empty looks were much of the keeper's cost. They are 2% of its time.
- That slow trips are the server's. On the idle machine five in six wait in the keeper's own socket.
- That a request which follows an empty look is alone. A stand-in's may follow it by 50 µs, as a test showed, so the rule goes by time.
