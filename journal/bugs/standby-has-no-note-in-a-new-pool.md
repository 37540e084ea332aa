# A standby has no note in a pool's first second

`PoolChanges.OutlivesItsLeaderAndAnEtcdMemberTogether` failed once, under ThreadSanitizer. The pool was 0.7 s old when its leader and an etcd member were paused, and a server was killed.
The next leader waited for `farheap pool recover`, so nothing was repaired, and a flush threw `Unavailable`. Nothing was lost.

**Cause,** from the logs and by reading. A standby starts its note once it has read a claim that names servers (`Coordinator::store_answered`). This one had not yet done so.
etcd's term then changed, which `Election::doubt_about_store` takes for a restart, and with no note that is a doubt.

**Fixed.** A note vouches only that its coordinator was listening to the servers at a time when etcd was sound. What it heard is kept in memory whether or not a note has begun.
So a standby remembers the run and step of the last claim that it saw in an etcd that had run ever since. Any later step of that run was written while it was listening, and counts as if it had been read in time (`DoubtsOfANewPool.*`).

| Other options | Why not |
|---|---|
| Begin the note at any claim with no servers | An emptied etcd has one too, and the note would then vouch for an old copy that is put in its place. |
| Open no heap until the standbys have notes | The leader does not know its standbys. |
| Read etcd more often in a new pool | It only narrows the window. |

A coordinator with an empty `state_dir` that first reads etcd after its term has changed still waits for `pool recover`. It cannot tell that from old files.
