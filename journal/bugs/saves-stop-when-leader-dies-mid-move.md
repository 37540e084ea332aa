# Saves stop when leader dies mid move

**Found by** an independent, model-run test of the core.

**How it showed.** A planned move begins while a program's link to the coordinator is out for 0.4 s, and then the
coordinator dies. Every server is up and the network is whole, but no flush ends until a coordinator leads again.

**Cause**, with lines as in 0.3.0: servers refuse the old shard epoch as stale and do not hand over their record
(src/server/replica/shard_copy.cpp:107). The owner asks only a coordinator (src/client/session_context.cpp:10).

**Fix.** A server sends its record before it says "stale". The frame is a refusal that answers no request, so
no new kind of message is needed, and programs of 0.3 take it for one more "stale".

**Test.** `MissedMove.*` in the simulator.

**Cost.** A record on each link that meets a change before the leader's word does. A released copy of an open
heap no longer counts as whole merely because the owner is away.

A repair's record has [a fix of its own](saves-stop-when-leader-dies-mid-repair.md).

**Tried and failed.** Handing over every record was ruled out on reading. The leader grows an ousted copy's
span over the epochs that it has not sent to the owner, and a save in one of those could then be undone.
