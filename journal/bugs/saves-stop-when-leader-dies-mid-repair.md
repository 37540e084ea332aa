# Saves stop when the leader dies mid repair

**Found by** reading the fix of [saves-stop-when-leader-dies-mid-move](saves-stop-when-leader-dies-mid-move.md).

**How it showed.** A paused server is replaced while a program's link to the coordinator is out, and the
coordinator dies before the repair ends. No flush ends until a coordinator leads again.

**Cause.** Servers do not hand over a record that keeps an ousted copy.

**Fix.** None yet. The leader grows such a copy's span over the epochs that it has not sent to the owner, which
saves the shard if the owner has crashed and both members die. Handing the record over would mean giving that
up, and so trading a stall for a loss.

**Test.** `tests/known_bugs/saves-stop-when-leader-dies-mid-repair`, which is expected to fail.
