# Telling a first start from a lost etcd

The mark has since been removed, and [one command](recovery-command.md) has replaced the rules for dead witnesses.

## The problem

A leader with an empty etcd, no note on its disk and only new servers sees just what it sees at a pool's first start. It made a
second heap of a name, and every flushed key read as absent. Nothing that the leader hears can tell the two apart, so the
difference has to come from outside. But scripts that follow the manual of 0.4 make a secret, start the nodes and open a heap, with
no further command.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A setting, such as `--new-pool` | It stays in the unit file until the day when etcd is lost. |
| `farheap pool init`, always | Sound, and every existing script hangs at its first open. |
| A word in the secret's file | Every copy of the secret has it, for good. Nodes of 0.4 would refuse the file. |
| A plain file beside the secret, which the first leader removes | A backup or a configuration manager puts it back. |
| Any operator's command spends that file | It would cover the manual's several machines, but `farheap status` during an outage could then start a second pool. |
| `pool init`, and a file that stands for one and cannot be copied or kept | Chosen. |

## The mark

No pool can have heaps under a secret that has just been made, so `farheap key new` is itself an operator's word that a pool is
new. It leaves `SECRET.first-start`. A leader that waits for `pool init`, and for nothing else, removes that file, and goes on if it counted.

| It could be | So |
|---|---|
| Taken by two coordinators that share a folder | Only the one whose `unlink` succeeds has it. Only a leader tries, so a standby does not take it away. |
| Copied, or restored | It holds an HMAC of its own inode number and the time. A copy has another inode, or a later change time. |
| Beside another secret | The HMAC's key is the secret. |
| In a disk image, or back after a power cut | The HMAC covers the kernel's boot ID. |
| Left on the machine that made the secret, while the pool runs from copies | It lapses after ten minutes. `pool init`, and any coordinator that learns of a heap, remove it too. |
| In a read-only folder, as under the systemd unit | It cannot be removed, so it does not count. |

Each failure is on the safe side: the pool waits, and says what to run. To be misled, a leader would have to start on the original file
within those ten minutes, after a pool had been started from a copy, had saved data, and had lost etcd and every note.

A deployment on several machines copies the secret, so it needs `pool init` once. That is the price, and the changelog has the step.

## No flag in etcd

A pool has been started if etcd, or a server's roll, names witnesses. So a pool of 0.4 needs nothing. The word lives in the leader's memory
until it has stored its first witnesses, and `pool init` answers only then. A flag would also have been in a backup that was taken before any
server joined, and would have vouched for whatever came later. While no server has joined the leader does not wait, since no heap can be made.

## Dead witnesses

The same word closes most of [what the witnesses left open](witnesses.md#what-is-left-and-why-it-must-be). With half of them gone, a new leader
asked only the servers that an old etcd named. It now also waits for those in its own note, and with no note it waits for `pool init`.

Two first tries were wrong, and `DeadWitnesses.*` starts the coordinator twice because of them. The note was replaced by whichever roll came
first, so a server that had slept through everything overwrote it with an old list. And a coordinator with no note wrote that list down, and
trusted it at its next start. Now only a roll that is known to be new takes a server off the note, and a first note needs such a roll or most of the witnesses.

One case is left: etcd, the leader's note and every server that it hears all date from before the servers that now hold the heap joined, and
half of that time's witnesses have ended. Every input is then that of a sound pool whose witnesses crashed. Refusing would need an operator
after each power cut, and whenever a pool of two restarts a server together with its only coordinator. `pool init` would give the same answer.
