# Shared objects, names and quotas

## Thread-local variables in position-independent code

The library is built with `-fPIC`, so that the one installed archive links into a shared object. The worry was the hit
path, which reads three `thread_local`s. In position-independent code each is a call, and a program's linker removes the
call but not the saving of registers around it.

| Model | Instructions in `Space::read_numbered` | In `Space::write` | Resident `get` | `update` |
|---|---|---|---|---|
| Not position-independent | 282 | 1,135 | 25.0 ns | 53.6 ns |
| `-ftls-model=initial-exec` (commit 6222420) | 283 | 1,137 | 24.7 ns | 52.6 ns |
| The general model, which is kept | 284 | 1,151 | 24.3 ns | 53.5 ns |

Only that one file was recompiled, and linked into a program. Times are the best of 800 passes over 512 keys, in four
runs whose own bests differed by 60%. So they show no cost, and could hide a few percent.

The first guess was that initial-exec was needed. It is not: the function saves six registers in any case, and the
general model adds about five instructions to a hit. And initial-exec has a real cost. It puts all of a module's
`thread_local`s, the user's too, in a reserve of under 2 KB that every `dlopen` shares, and farheap alone takes 608 B.

TLS descriptors (`-mtls-dialect=gnu2`) and a second archive were not tried. The archive would double the library's
build. `-z nodelete` is needed because `dlclose` does not remove an `on_exit` handler.

## Names

Names were resolved once, because an event loop must not block. Now each dial asks, on a thread of its own, and waits
for the answer without blocking the loop. Dialling the old address while asking would be simpler, but a host that has
vanished costs a whole handshake timeout. After 250 ms the last good answer is used, so a resolver's outage is not the pool's.

A server never redialled a coordinator whose host had vanished: its heartbeats are unacknowledged data, which turns
keepalives off, and the kernel retransmits for a quarter of an hour. `TCP_USER_TIMEOUT` ends that link after 5 s.

## CPU quotas

A container with a quota of two CPUs on a large host has every CPU in its affinity mask. Queries took a thread for each.
Thread counts now take the smaller of the mask and the quota, rounded up. The quota is read once, since a query would
otherwise parse the mount table each time.
