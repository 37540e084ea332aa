# What does a plain read mean in a group's body?

In 0.5 it passed the group by. It missed the group's own writes, and nothing protected what it saw. Plain writes threw, so a program that was
wrapped in `atomically` was corrected until it ran, and kept its reads: 200,000 increments gave 94,135.

| Option | For | Against |
|---|---|---|
| Every plain read throws | One test | It breaks correct programs that look up a rate or an element in a body, and a `Vector` has no call of `Group` to use instead. |
| Every read of an `ObjectSpace` takes part | One place | The catalog, caches and sequences read through it while they hold locks of their own, and a group would lock their records. |
| Reads of what a group can write take part | Old programs become right unchanged | A guard needs bytes that no object has yet. Counts and loops need locks on ranges. |

The third was built, and the others were only reasoned about. A guard gets a snapshot that belongs to no object, so it may outlast the body.
Counts of a map and loops over one throw, since `group.put(log, log.size(), entry)` loses entries and a group cannot lock the absence of keys.

## What a plain read holds

At first it took the group's write lock. That blocked other readers and an exit's flush, and 400 large values used up the budget.
It also hid the exception that starts a body again, for `noexcept` readers, and read on. So such a body saw a mix of states.

Now it takes a read pin. Past a share of the budget it takes none, and writers report their keys' hashes to the group. Comparing digests at the commit was
weighed for that. It would fetch everything twice, miss a value that changed and changed back, and show the body a mix meanwhile.

A read that waits long has three aims, and only a store of old versions for every write could meet them all: hold up no local object, show no mix, and throw nothing.
At first the last gave way: the body went on in the state of before, and was stopped at an object that had changed since. That [aborted programs](bugs/plain-read-in-a-group-aborts-noexcept.md) that worked in 0.5.0.

Now writers leave old values for such a body, from the first change to anything that it has read. Where there is none, the read at first showed the object as it stood, which was [a wrong answer](bugs/body-sees-a-mixed-state-past-4-mib.md).
Now the last aim gives way there, and the read throws.

## What stays outside

A `Vector`, `Queue`, `List`, `ListMap` or `Cache`, and any other heap, is still read outside the group. No group can write those, so such a read cannot miss the group's own write,
and it equals the read before the group that an error would ask for.
