# Forks, takeovers and exits

Three faults had one shape: a handle went on working after the process had stopped being the heap's
one owner, or the process ended without saying what it had lost. Nothing here was timed on an idle
machine. Each choice was made for correctness, and the options marked "not built" were only reasoned about.

## One flag for both

Every access already loaded its container's `closed` flag. A takeover and a fork now set that same flag,
in every container of the heap, and the slow path works out which error to throw. A resident access
gained only a test that the handle is not empty. A sequence's copied lines are checked against versions,
which are raised.

| Not built | Why |
|---|---|
| A flag for the heap or the process | A second load on each access |
| The flag in a `MADV_WIPEONFORK` page | It would also catch a raw `clone`, but it is one more pointer to follow |
| `getpid()` on each miss | A system call, and resident reads would stay stale |

## What a child inherits

The fault: parent and child shared a socket, a request counter and a key. The parent took the child's
"absent" for its own key, and saved 1 where 1001 belonged. Both sealed under the same nonces.

Refusing calls is not enough, for three reasons.

- **Sockets.** A child that merely holds them keeps the heap in use after its parent has died. They
  are closed in the child.
- **Memory.** A child shares the arena, so every page that the parent then writes is copied, and a
  capped parent is killed. The runtime's mappings are now wiped in the child. `MADV_DONTFORK` would
  crash a child that releases a guard, and wiping alone would let that guard read zeros. So the pages
  under the forking thread's guards are kept.
- **Locks.** Another thread may hold any of them at the fork. The child destroys nothing that it
  inherits. What it must go on using (the lists of heaps and descriptors, and OpenSSL) changes only
  under a shared lock that `fork()` takes exclusively. Parking the background thread was the
  alternative, but the program's own threads take those locks too.

As a second defence, a request's ID is a hash of its keys, seeded by its serial number. Servers have always
echoed the ID, so this needs no new field, no work on the server and none for each object. A digest from the
server would have needed a new reply format.

## Rotating datagram keys

A channel kept one key for as long as its stream lasted. TLS 1.3 allows an AES-GCM key about 2^34.5 blocks,
which a busy channel passes in minutes. Each key now seals 2^20 messages, at most 2^32 blocks.

Dialling again would have needed no format change, but it drops the stream's writes and credit. Taking the
key from the counter's upper bits alone would break release 0.2's peers once they had sent that many. So two bits that
they never reach say "I can rotate" and "this one is rotated". They lie outside the replay window's number,
so the switch loses no message in flight.

## Takeover

The coordinator already sent the old owner the new record, but the session told the runtime nothing until its next
request, 11 s later in the case that was seen. Now it does, and then hangs up. The hang-up serves as the acknowledgement, so
there is no new message, and release 0.2's owners give it too. The new owner's open is told to retry until
then, or for 1 s. A takeover from a live owner therefore takes one or two retries of 50 ms more, and one from a paused owner
a second more. A lease would have covered unreachable owners as well, but it makes local reads depend on
the network, against P5.

## Ending with writes unsaved

`~Heap` swallowed a failed flush, and `exit` did not flush at all.

| Option | Why not |
|---|---|
| Throw from the destructor | It terminates during unwinding, and cannot help a static or a leaked heap |
| Abort | It takes down a process whose other heaps and work are sound |
| Wait for ever | Every wait has a deadline |
| Only print | A scheduler reads the exit status, not the log |

So the loss is printed at once, and an exit handler turns status 0 into 74. A program that was thrown `Fenced`, or
whose `close()` threw and that did nothing more, has been told, and keeps its status.

Two guesses were wrong. The first version also failed a process that took a heap over from itself, which
three existing tests do on purpose; that now counts as told. And a flush was assumed to fail when a
shard had lost both copies. It succeeded, because the shard's new members accept writes that nobody can
read. It now saves the rest and throws `DataLost`, once, so that the sound shards can still be flushed.

## A firewall that forgets

A link that is silent for 200 ms after being idle is dialled again, where it used to wait 10 s. Busy links keep
the 10 s, so that a stalled server is not met with a handshake and a resend from every writer. "Idle" was first
set at 1 s, and the test still failed. The likely cause is that a heap that has just written goes on returning credit every
500 ms. At 250 ms the test's read takes 207 to 209 ms (three runs, on a busy machine).
