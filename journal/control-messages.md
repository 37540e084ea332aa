# Control messages with numbered fields

## The problem

Up to 0.6 a control message was a fixed list of fields, and a reader hung up on any other. A pool must upgrade node by node, so no message
could grow, and each fix hid its new fact in an old field. By 0.6.0:

- A heartbeat's fill reports came from ten invented servers, up from seven in 0.5.0. A source of zero meant two more things, and the
  sender's own ID a third. One note put a server's ID in an epoch.
- An allowance had three kinds of invented tenant, with a tab or a newline in front.
- A handover was an open with no token, and an owner's farewell a report of one byte from no server. Two replies were told apart by their text.

That had costs beyond reading. The balancer counted running fills to see whether a server was repairing, and so counted each note of an
unreached peer as one. Ten tests of rollbacks passed through a helper named for fills. One note was still sent that no leader since 0.4 had read.

## The encoding

| Option | For | Against |
|---|---|---|
| Append fields, and let readers ignore the tail | No library | Nothing inside a list can grow, and nothing can be retired. |
| libprotobuf with `.proto` files | The standard tool | Generated classes in place of plain structs throughout the logic, and a library that every program must link |
| protozero, with numbers in the structs | The same bytes, only headers, and the structs stay | About 200 lines of our own templates, and no schema file |

Only the last was built. Scalars are written even when zero, unlike in proto3, so that a default can be the safe reading of silence and need not be zero.
An unknown enum value is malformed: skipping it would turn a new refusal into the default, `kOk`.

A heartbeat with 32 shards in each heap, with GCC 12 at `-O3`, the best of seven runs on a busy machine:

| Heaps | Encoding | Bytes | Encode | Decode |
|---|---|---|---|---|
| 1 | Fixed | 475 | 0.4 µs | 0.4 µs |
| 1 | Numbered | 369 | 1.4 µs | 1.5 µs |
| 20,000 | Fixed | 8.4 million | 8 ms | 10 ms |
| 20,000 | Numbered | 6.4 million | 32 ms | 34 ms |

So frames are a quarter smaller, and with the library's writer took three to four times as long. Half of the encoding went on appending a byte at a time,
and on a string for each struct. Writing in place, and moving a struct only if its length needs a second byte, gives the same frames: 11.5 to 15.5 ms
against 24 to 32 in three alternate runs of the large case. Decoding is as it was. A heartbeat lists only the heaps that have changed, so the large case is a
server's first on a link. No hit or miss sends a control message. Data messages keep their fixed layouts for that reason.

Two traps came with the library. Its nested writer leaves out a struct that comes to no bytes, which would lose an empty message, so only its
varints are used for writing. And two bytes can stand for an empty item of 64, so the reader has a budget of 16 times the frame.

## Stating the release

| Option | Outcome |
|---|---|
| A first message | 0.6 hangs up on a kind that it lacks. |
| A new ALPN name for each release | A server may only choose among the client's names, so it could not state a later release. |
| A TLS extension | 0.6 ignores it, it costs no round trip, the handshake authenticates it, and data links get it too. Chosen. |

A program queues requests before its handshake ends, when it cannot know the peer's release. Making it wait would have put a new event into the session's
state machine and every simulator. Instead the connection holds the frames, and translates them when it opens. A frame for 0.6 is thus encoded, decoded and
encoded again, which only an upgrade pays for. Kinds start at 16, so a new frame's first byte is one that no old frame has.

## Telling 0.5 from 0.6

Neither states a release, and their frames have the same layouts. The translator goes by what they say:

| Peer | How 0.5 shows |
|---|---|
| A server | Its heartbeat has no count of drops. |
| A leader, to a server | It sends a roll before any key news. |
| A leader, to a program | It answers a farewell from no heap, which 0.6 ignores. That goes just before the first request, so the old leader still carries that request out. |
| A program | It does not show, unless it is of 0.3 or earlier. So it is served as one of 0.6, and the servers' guards against it stay. |

`tests/upgrade/in-steps` has shown the first three with the programs of 0.5.0.

## Wrong guesses

- That control messages were never stored. A server's disk holds its last allowance, invented tenants and all. The translator writes that record too, so it
  must outlive the rest of that file, or the disk's format must change.
- That translation needs no state. A rollback's source is its sender, whom only the link's `Join` names, and a server's refusal has the bytes of an operator's reply.
- That any simulated link could go through the translator. A leader with today's logic then heard no server's word that an owner had ended, and no new
  owner attached, in 7 of 120 seeds. No real node is like that, so in that mode servers take no lifelines. The mode had first found a real fault: an idle
  owner told a leader of 0.6 of its lifeline for ever.
- That every release has `pool init`. It came in 0.5, so the test pools of earlier ones could not start until it was left out for them.

## Mixed pools on real processes

A script in place of `farheap` started each node as 0.6.0 or as this release, and upgraded it by chance at a restart. Under `farheap-chaos` of either release,
such pools kept every promise through handovers, a full pool, stops, power cuts, and copied and spoilt disks. So they did through rotations of keys, with
either release leading, and an upgrade by racks with one server dead, a heap removed meanwhile and an owner paused.

## What remains

`Roll` spreads its attachments over a map of numbers, and a record's label has suffixes. Both are stored, and old nodes must hand them on unchanged.
Data messages have disguises of their own: the seen note, the loan mark and the stray mark.
