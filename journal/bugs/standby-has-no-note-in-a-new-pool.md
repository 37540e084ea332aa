# A standby has no note in a pool's first second

`PoolChanges.OutlivesItsLeaderAndAnEtcdMemberTogether` failed once, under ThreadSanitizer. The pool was 0.7 s old when its leader and an etcd member were paused, and a server was killed.
The next leader waited for `farheap pool recover`, so nothing was repaired, and a flush threw `Unavailable`. Nothing was lost.

**Cause,** from the logs and by reading. A standby starts its note once it has read a claim that names servers (`Coordinator::store_answered`). This one had not yet done so.
etcd's term then changed, which `Election::doubt_about_store` takes for a restart, and with no note that is a doubt.

**Not fixed.** An earlier note must still let a new leader see that etcd has gone back. One way is for a new pool to open no heap until the standbys that are heard have their notes. That has not been tried.
