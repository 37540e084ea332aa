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
that it reads. Here it reads and writes memory, and the stream moves up to 64 KiB in each call. That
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
