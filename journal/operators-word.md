# What an operator's word can and cannot make safe

The aim is that a read gives the right value or a typed error, whatever has failed, and after any `server forget`, `pool init` or `accept-loss`.
With a sound etcd and no old disk, `farheap-sim --forgets --accepts-losses` checks that. In the cases below it does not hold.

## Old disks

A save involves the owner and a shard's members, and nobody else. Take two histories. In the first, the power fails at some moment. In the second, one more write is flushed, the program ends
without a word, and the disks are put back as they were at that moment. Every byte that any node can read is the same in both. The first must be served, so the second is too.

The same holds for one old disk whose twin is dead. There the pool does refuse, and `accept-loss` is the operator's word that it is the first history. The command names those shards before it acts.
It still gives up a copy if any other holder has proof against it.

| Option | Verdict |
|---|---|
| etcd takes part in every save | It closes the gap, and puts a coordinator on the path of each write. |
| etcd gets each shard's watermark now and then | It would catch an image that is older than the last note. It cannot show a copy to be recent, so `accept-loss` would stay, and it misses the drive that confirms a sync too early. Not built. |
| etcd gets the watermarks at each close | It is exact for a closed heap, which could then do without `accept-loss`. Records and `CloseHeap` have no room for them beside nodes of 0.5.0. Not built, and the next thing to try. |

The second was built later, with one number for each disk: [old disks](old-disks.md).

## An old etcd

If etcd has gone back and every server that knows better is forgotten, the leader sees an old record and old copies that agree. The newest roll's digest shows that some record is missing, but not which.
Refusing every heap until its own `accept-loss` would turn one word into many. So only those are refused whose remaining servers may all have slept, by the newest roll's word that they were down or
by the number in the leader's note. Their records stay as they are, so that newer ones can still return. A leader with no note, or an old one, may have neither sign.

With no operator, that takes an old `state_dir` too, and half of the witnesses restarted. Asking for `pool init` whenever half of them are gone would close it. A pool of two would then stop for an operator
whenever one server and the leader restart together. [It has since been built](recovery-command.md).
