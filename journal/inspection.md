# Looking inside a heap

A model that tried 0.6 as a new user could not see what a heap held. To read one key it had to compile a program, and take the heap from its service.

## Where to read from

| Option | Outcome |
|---|---|
| Ask the owner | Not built: it needs a port in every program, and fails for a closed or crashed heap. |
| Clone, then open the clone | Not built: it copies the heap, and opening still needs the program's types. |
| Read a snapshot, as an export does | **Chosen.** It already finishes an unfinished group, and writes nothing. A lookup is one page of a scan from the key's hash. |

The price is that `src/inspect/` reads each container's records a second time, since the containers' own code repairs as it opens. It shares their constants, the tree's `Node` and the cache's entry.
It is a library of its own so that programs need no JSON library.

## Counting

A snapshot could only be scanned, and a scan of keys gives no sizes. A table's own count is that of now, and not of the cut. So the server walks the snapshot and sends only a tally.
That is a `CallAgent`, which servers without it already refuse cleanly from a reader. The reader then scans that server's shards, so it needs no new message and no test of releases.

`heap roots` on 500,000 values of 1,000 bytes, with three servers on loopback and an owner writing. These are three runs each, of a `-O1` build on a busy machine, and not alternated.

| Servers | Seconds | The command's CPU seconds |
|---|---|---|
| From before the tally, so every value is sent | 0.31 to 0.40 | 0.44 to 0.54 |
| With the tally | 0.11 to 0.15 | 0.12 to 0.17 |

A `get` took 0.06 to 0.10 s there, so most of the second row is starting and connecting. A server still visits each object's header. A list or a tree whose summary is out of date is read whole, as a restart would.

## What a layout cannot tell

| Doubt | What is done |
|---|---|
| A codec that derives from `FieldCodec` may have its own `encode` | A value shows its bytes, with the fields beside them. A key is refused, with the likely bytes for `--hex`: to look those up unasked could find another key's value. |
| `char` or `int8_t` | An array that reads as text shows both the text and the bytes. |
| Whether an enumeration is signed | An unnamed value with its top bit set shows its bytes. |
| Where a trivially copyable variant or tuple keeps its parts | It shows its bytes. |
| A key's empty parts, or what follows its text in an array | A hit is an answer, and a miss is an error. |
| An ordered map's `<`, unless the keys are integers or strings | The leaves are searched for equal bytes. For a type of the program's, a miss is an error. |

## A wrong guess

The first version read a heap's inherited losses only in format 6. Format 8 has them too, and there it would have called a lost key absent. It now looks for the record in every heap.
