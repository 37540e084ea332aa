# A faster cipher, for datagrams and under TLS

All figures are from 32 vCPUs of AMD EPYC with VAES, a shared and busy virtual machine, with
OpenSSL 3.0 and ipsec-mb 1.3 as Debian 12 ships them.

## The problem

The main job's limit was the client's one background thread, and libcrypto took 21% of it. Query threads
gave it another 3.5%. [Calling OpenSSL differently](sealing-datagrams.md#how-to-call-the-cipher) had
saved only 0.1 µs a call, and nothing for each byte: OpenSSL 3.0 has no VAES code for GCM.

## Which library

Nanoseconds to seal, with a hot key, as the median of five loops:

| | 40 B | 200 B | 1,400 B | 16 KiB | 60 KiB |
|---|---|---|---|---|---|
| OpenSSL's EVP | 219 | 235 | 496 | 3,314 | 11,652 |
| ipsec-mb, its VAES code | 26 | 32 | 84 | 701 | 2,461 |
| ipsec-mb, held to its AVX2 code | 34 | 53 | 304 | 3,340 | 11,351 |

So it wins on short messages without VAES too, and ties on long ones. These figures include its clearing
of registers and stack after each call. A key takes 1.1 KiB, and an idle connection did not grow.

It has two traps:

- Every call stores to one global error code, so that cache line moves among all threads that seal. With a
  fence after each call, 300 B cost 75 ns on one thread, 240 ns on eight that each seal every 2 µs, and
  530 ns on eight that do nothing else. A thread here makes a system call between messages, so the
  second figure is the worst that applies.
- A call that refuses its arguments returns nothing and writes no tag. `open` therefore starts from a tag
  that cannot match.

The first plan chose the library at build time. But Debian's ipsec-mb has no code for a processor without
AES-NI, which is what some hypervisors present by default, and one build must run on any x86-64. So OpenSSL's
version is always compiled, and the choice is made when the first key is. That also lets one test compare
the two at every length. The cipher's tests pass under QEMU as `qemu64` (OpenSSL), `Westmere` and `Haswell`.

## How to get it under TLS

| Option | For | Against |
|---|---|---|
| Leave TLS alone | No code | Most of the bytes go over streams |
| A provider in a private library context | OpenSSL keeps the handshake, the nonces, alerts and key updates | 200 lines of glue, and OpenSSL's copies remain |
| Our own records after OpenSSL's handshake, as kernel TLS does | Two copies fewer each way | Sequence numbers, padding, alerts and key updates become ours to get right |

The provider was built. It took a stream of 32 KiB frames from 0.56 to 0.32 ns a byte at the sender, and
from 0.45 to 0.24 at the receiver (one run each of `farheap-bench transport`). The third option was not.
A profile bounds its gain at about 50 of the 310 ns that [a record now costs](streams.md#from-a-batch-to-the-socket):
30 in OpenSSL, and 20 in copies. That is too little for owning a record layer.

The provider does only what TLS 1.3 asks: a 5-byte header, then one text, with the tag given first. Any other
order of calls fails, so a later OpenSSL that called it differently would fail every handshake, and could
not weaken one. It is kept out of the default context, where the host program's own requests for AES-GCM
might have found it.

The provider was later [replaced by the third option](stream-roles.md), once two threads had to use one connection.

No test had ever reached a key update, which comes after 2^23 records. One now does.

## Our own, for 256-bit VAES

On an idle Zen 3, the cipher took 25% of the background thread at 12 M/s, and that thread was full. The processor has VAES, but ipsec-mb 1.3 and OpenSSL 3.0 use that only with AVX-512.

| Option | Verdict |
|---|---|
| A later ipsec-mb, or BoringSSL | Debian 12 has neither with such code, and a user's build would silently lack it. |
| The kernel's TLS, whose cipher has it | The kernel in use offers no `tls` protocol, and datagrams could not use it. |
| **280 lines of intrinsics** | Chosen. GCM needs no table, and no branch on a secret, and a test compares it with OpenSSL at every length, and for 3,000 keys. |

It is used only where ipsec-mb would have been, so a build without that still leaves all cryptography to OpenSSL. It also has no shared error code.

| ns to seal on the idle Zen 3, the best of seven loops | 40 B | 200 B | 700 B | 1,400 B | 16 KiB |
|---|---|---|---|---|---|
| ipsec-mb | 58 | 117 | 308 | 580 | 3,918 |
| **Ours** | 63 | 89 | 186 | 305 | 2,091 |

Switched each second in the client alone, in one run of 16 s at 9.8 M/s, it took 2.6 µs off the mean query, and about a ninth off the late ones, give or take a twentieth.
Sealing a record for two servers, with its gathering, went from about 200 ns to 150. A first version zeroed and copied its last bytes inline, which GCC does by `rep`, and took about 25 ns longer.

### Its stack is not wiped

The key is erased with its object, but a call leaves up to eleven round keys or hash powers in 1.3 KB of its thread's stack, where the compiler spilled them. ipsec-mb clears its own.

| Option | Key blocks left, by GCC and Clang at `-O3` | ns to seal 64, 300 and 1,400 B, by Clang |
|---|---|---|
| **As it is** | 6, 11 | 45, 84, 167 |
| Zeroing 1.5 KB of stack after each call | 0, 0 | 55, 103, 222 |
| A barrier, so that no key is hoisted out of the loop | 0, 11 | 46, 85, 198 |

Each is the best of 300 loops, on a busy machine with AVX-512, so only the 10 to 20 ns for short messages is sure: Clang at `-O1` gave 15 and 28. That is much of what this code gains at those sizes. Whoever can read the stack can also read a live key, and the secret that it came from.
