# How keys spread and links are sealed

These are the rules in detail, as of release 0.7. [The manual](../../docs/operating/security.md) has what an operator needs.

## Rotation

Servers and coordinators tell each other the latest step that they know of: its number, the fingerprints of its file and secrets, and the tenants' generations.
A node whose file is behind follows those generations, and refuses a secret that is retired. It reads its file again, and takes it if it is that step's.
A server's file may be another pool's. So a coordinator believes a server that had the step from a coordinator, and otherwise waits until more than half of the pool's servers have it, or after a second, more than half of those that have told their step.

A node tries each key that it accepts for the peer's tenant, at most four. The `key` commands reach each node on its usual port, with the
pool's secret and the protocol `farheap-keys/1`. The requests are `list`, `reload FINGERPRINT`, `cut FINGERPRINT` and `coordinators`. No key is ever sent,
so whoever has stolen the old secret cannot learn or choose the new one.

## On the wire

A server never answers a datagram that does not authenticate. A reply is taken only for the keys that its
request named. Each datagram key seals at most 2²⁰ messages before it is [rotated](../../docs/internals/datagram-format.md#keys).
A channel's keys end with its stream, and a key that leaks later
does not open recorded traffic. The child of a `fork()` has none of its parent's sockets, and never seals
under its parent's keys.

A server sends all of a reply's packets with one `UDP_SEGMENT` call, or one by one where the route
cannot segment. A client receives with `UDP_GRO`, and parts joined packets where the channel id recurs.

A request's ID is a hash of its keys and its serial number. The server echoes it, and a client takes a reply
only for the open request with that ID.

A reply goes to the address that its request came from, so a client may use one channel
from several sockets. They share the request counter, and never a serial number.

## The cipher

| Build and processor | AES-128-GCM comes from |
|---|---|
| x86-64, built with ipsec-mb (`libipsec-mb-dev`), on a processor with AES-NI | ipsec-mb, once its self-test has passed |
| The same, on one with VAES but no AVX-512 | `gcm_vaes256.cpp`, which [is twice as fast there](../cipher.md#our-own-for-256-bit-vaes) |
| Any other | OpenSSL |

The bytes on the wire are the same, so peers may differ. OpenSSL makes each TLS handshake. Then, as with kernel TLS,
its traffic secrets go to a separate record layer, `src/transport/tls_records.cpp`, which uses the cipher above. That changes its key every 2^23
records, and ends the connection at any record that is not authentic data or a key update that asks for none in return. One alert is then the last
record that it sends. A clean close sends none. Tests run it against OpenSSL's own.

Every algorithm comes from an OpenSSL library context of farheap's own, so a program may
load whatever providers it likes into the default one. Providers named in the host's `openssl.cnf` are loaded into
farheap's context only without ipsec-mb. Where all cryptography must go through the host's OpenSSL, build with
`-DFARHEAP_USE_IPSEC_MB=OFF`.

## Peers that misbehave

| The peer | The node |
|---|---|
| Has a wrong key or protocol version | Refuses the handshake. Both ends report which it was. |
| Sends 8 KiB without finishing a handshake, or takes 10 s | Closes the connection |
| Opens many connections and stays silent | Bounds the unfinished handshakes, dropping the oldest |
| Announces a frame over the limit (65 MiB at a server, 16 MiB at a coordinator) | Closes the connection at once |
| Sends a frame that does not decode | Closes the connection |
| Leaves a frame unfinished for 30 s | Closes the connection |
| Does not read its answers | Stops reading its requests when 4 MiB wait, and closes after 30 s |

`tests/access/` shows these on a real pool. `tests/fuzz/` fuzzes the decoders, and the server and
coordinator behind them.
