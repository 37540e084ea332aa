# Streams: TLS with pre-shared keys

All figures are from `farheap-bench transport` on 32 vCPUs of AMD EPYC, a shared virtual machine, over
loopback, as the median of three runs.

## The problem

Write-back moves about 300 MB a second to each of two servers from one background thread, which also
evicts. A server takes it on the core that answers reads. A pool has tens of thousands of idle
connections, and thousands may open at once.

## Keys, not certificates

Certificates need an authority, expiry and a name for each server. With an external PSK, a tenant's
key is an HMAC of its name under the pool secret, so a server checks any tenant with no list and no
call to a coordinator. What that gives up: one tenant's key cannot be revoked alone, and a holder of
a tenant's key can pose as a server to that tenant's other clients.

## OpenSSL never touches the socket

Given a socket, OpenSSL makes one system call for each 16 KiB record that it writes, and two for each
that it reads. Here it reads and writes memory, and the stream moves many records in each call. That
also puts injected faults below TLS, and lets the handshake be fuzzed. It costs one more copy, which
the profile puts at about 5%:

| Frame | One core to one core | Sender | Receiver |
|---|---|---|---|
| 300 B | 1.66 GB/s | 0.60 ns/B | 0.51 ns/B |
| 32 KiB | 2.03 GB/s | 0.49 ns/B | 0.43 ns/B |
| 1 MiB | 1.98 GB/s | 0.50 ns/B | 0.45 ns/B |

The sender's time is 45% kernel, 44% cipher, 8% libc and 1% farheap. So two copies of 300 MB a second
take 0.3 of a core, and a 64 KiB slice keeps a server from its datagrams for about 28 µs.

## A handshake cost ten times what it should

Opening a connection first measured 4.0 ms of CPU for its two ends, and the profile was all big-number
arithmetic. The host's OpenSSL configuration listed P-384 first, which OpenSSL 3.0 computes with
generic code. Naming X25519 in the code brought it to 0.37 ms, and an idle connection from 21 to
17 KB an end. Dropping the key exchange altogether (`psk_ke`) would be cheaper still, but a leaked key
would then open recorded traffic.

## Faults at the listening end only

Injecting at each sender is the obvious design, but a client knows its peer only by address, and
every process would need the rules. Every link has a server or a coordinator at one end, and the
client names itself in its first packet. So that end applies both directions, and clients carry no
fault code on their hot path.

Two details make a block behave like a real partition. A socket that is closed while blocked stays
open until the block lifts, or the peer would learn of the close through it. And a block in either
direction stops a handshake, as it would stop TCP's.

The injected delay starts after a reply is sealed. Started before, it would overlap the sealing and
hide that cost from the main job.

## From a batch to the socket

With [a faster cipher](cipher.md), copying was the sender's largest cost outside the kernel. Each frame was
a copy of its records, gathered shard by shard from a batch that other cores had written.

`farheap-bench write-stream` could not show this, because it fills and sends a batch on one core. Nor could
separate runs resolve a tenth, on a host that drifts by more. So a throwaway variant of it filled batches on
another core, at 1.1 M records a second, kept the servers polling, and switched among the options every
60,000 records. These are the sending thread's nanoseconds for a 256 B record and its two copies, as the
median of 25 rounds, with eight servers:

| Frames | Filled on the next core | Filled six cores away |
|---|---|---|
| Copied from the batch | 343 | 562 |
| The same, with the batch's chains prefetched | 340 | 575 |
| References to records, gathered as each TLS record is filled | 344 | 375 |
| The same, prefetching 12 records ahead | 340 | 359 |
| The same, with each frame in one system call | 310 | 313 |

The guess was that prefetching would be the gain. Most of it came from listing the records first and
copying them later, into a buffer that is always in the cache. Records under 128 B are still copied into the
frame: references were 7% to 9% slower for values of 8 B and 64 B, and would outweigh the records themselves.

The kernel charges by the segment and by the answer. A server's share of a batch was often just over the
64 KiB of one send, and 64 KiB with TLS's additions is itself just over loopback's largest segment.

| Frame, send, batch (KiB) | 8 servers | 4 servers |
|---|---|---|
| 72, 64, 256 | 438 | 365 |
| 72, 128, 256 | 381 | 359 |
| 117, 128, 256 | 385 | 322 |
| **144, 192, 256** | 379 | 296 |
| 234, 256, 256 | 368 | 300 |
| 234, 256, 512 | 346 | |
| 234, 256, 1,024 | 348 | |

The two columns are from different runs, the first in a slow minute. A server still reads and applies a frame in
slices, so its reads wait no longer. [An earlier trial](replication.md#what-a-write-costs) of larger sends had
lost, in separate runs and with a buffer for each connection. All of a loop's streams now seal into one.

What did not help, or was left:

- Reno in place of the host's BBR: 357 against 340, and 305 against 310.
- `SSL_MODE_RELEASE_BUFFERS` stays. All of `malloc` and `free` is about 10 ns a record.
- Injected delay copies only a server's replies, never a client's writes, so it was left as it is.

Sorting a batch by shard, once for both copies, adds a copy and so looked like a loss. It won: the sort reads
the batch in order, and a run is then one piece. In the main job, copying and queueing fell from 21% of the
sending thread to 16%. It also took over from the copying of tiny records.

`write-stream` itself, whose servers sleep between batches and must be woken, went from 771 ns a record
to 555 with the cipher and 442 with all of this (medians of ten alternating runs, which ranged over 580–1,138,
432–931 and 370–678). Over half of what is left is the kernel, which on loopback also does the receiver's part.
