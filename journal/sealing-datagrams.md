# Sealing datagrams

All figures are from 32 vCPUs of AMD EPYC, a shared virtual machine, over loopback, with OpenSSL 3.0.

## The problem

A packet costs about 4.5 µs of CPU on each side, almost whatever it carries, and the main job needs
about 300,000 of them a second. Access control has to be on, and may cost at most a tenth of the
job's rate. A reply often holds more than one MTU of values.

## What to seal: each packet, or each message

DTLS and QUIC seal each packet. A reply of 9,000 bytes would then take seven cipher calls on each
side, and OpenSSL's DTLS has no way to hand the kernel several records in one call. Neither was built.

Instead a message is sealed once and cut afterwards, and its packets leave in one `UDP_SEGMENT` call.
`farheap-bench transport`, median of three runs, one core at each end:

| Reply | Packets | Seal and open | Round trip, p50 | Requests a second, 8 in flight |
|---|---|---|---|---|
| 300 B | 1 | 0.56 µs | 10.4 µs | 187 k |
| 1,400 B | 1 | 1.04 µs | 11.3 µs | 176 k |
| 2,800 B | 2 | 1.56 µs | 12.0 µs | 160 k |
| 9,000 B | 7 | 4.3 µs | 15.5 µs | 106 k |
| 61,440 B | 44 | 26 µs | 44 µs | 41 k |

The seven packets cost less than two lone ones. Loopback flatters this, because it never really cuts
the train; a network card does that in hardware.

The price is that a client must hold fragments that it cannot yet authenticate, and that one lost
fragment loses the whole reply. So the slots are few, and they are recycled by the time of their last
use, never by counter: one forged high counter would otherwise hold a slot for ever. Requests are
limited to one packet, so that a server holds nothing of the kind.

## How to call the cipher

The first guess, from a rough probe, was that OpenSSL 3's parameter lookups cost 0.6 µs a call and
would have to be bypassed. A loop over each interface said otherwise (ns to seal, median of three):

| Interface | 200 B | 1,400 B | 4,096 B | 61,440 B |
|---|---|---|---|---|
| EVP with one context kept, only the nonce set | 226 | 494 | 1,000 | 12,257 |
| The same, with the tag read through `get_params` | 207 | 480 | 969 | 11,952 |
| The provider's dispatch table, called directly | 145 | 386 | 888 | 11,946 |
| `CRYPTO_gcm128_*` over EVP's AES-ECB | 111 | 409 | 1,092 | 16,437 |
| AES-128-OCB through EVP | 204 | 382 | 738 | 8,856 |
| ChaCha20-Poly1305 through EVP | 671 | 1,095 | 1,309 | 14,597 |

Going under EVP saves about 0.1 µs a call. With two calls a side, that is 4% of a packet's cost, in
return for code that depends on how a provider is wired. Plain EVP stayed. OCB is a quarter cheaper
for each byte, only because OpenSSL 3.0 does not use VAES for GCM; it is in neither TLS nor FIPS.
[Another library](cipher.md) later gave GCM with VAES.

What did save work was leaving things out. The header needs no associated-data call, since each of
its fields already feeds the key, the nonce or the ciphertext. And a server makes a channel's cipher
contexts at its first packet, because a client is offered one channel for each worker and mostly
uses one.

## Where the time goes now

In a profile of a server that answers 1,400-byte requests flat out, the kernel takes 70%, OpenSSL 22%
and farheap's own code 4%. Fewer packets is the only large gain left.
