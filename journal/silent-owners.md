# Silence never takes a heap

## The problem

Up to 0.6, an open replaced an owner that had been silent for 3 s, unless its kernel still acknowledged pings. So a cut of 3 s cost a living program its unflushed writes,
and `ask_for_handover` lost 1,000 of 1,000 writes of a paused one. Telling paused from cut off had had at least five bugs of its own, and could not tell cut off from dead at all.

## The rule

An owner loses its heap only on proof of its end, or on the word of someone who accepts the loss: `take_over`, `replace_silent_owner_after` or `farheap heap release`.
The hard part is that a crash must still reopen at once, with no operator.

## Options for the proof

Only the last two were built. The others were ruled out on reading, so they have no numbers.

| Option | Verdict |
|---|---|
| Every connection has ended | A firewall that resets, or a keepalive that times out, gives the same. It stays only for owners with no lifeline. |
| The link to the leader closes in good order | A process that dies with unread bytes resets it, as a paused one that was pinged does. And no leader may run. |
| A lease | It saves no earlier write, and stops local work in every outage. |
| The opener looks for the owner's process ID | It needs care for reused IDs, zombies, `exec`, `hidepid` and time namespaces, and a pod's restarted container has a new PID namespace. |
| A new boot ID beside the same host name | A pod that moves off a partitioned node has just that. |
| Idle lifelines to two servers | They see a crash whatever the process was doing, with no coordinator. Two, since one may die with the owner. |
| An abstract socket named after the token, and the machine's identity | It covers what servers cannot see: a power cut, a proxy, a crash during a cut. |

A machine is its ID, host name and network cards' addresses, and only in the kernel's first UTS namespace. A wrong match also needs the real owner to be silent.

Two wrong matches showed later. Where no card was in sight, a copy of a disk image passed for its twin after a reboot, and took a paused owner's heap. Such a site now names no machine.
And copies of a running machine share the boot ID and the namespaces' numbers, so the host name and the cards are now part of the namespace's name. Copies that keep those too cannot be told apart.

## Lifelines that a server has forgotten

After a power cut of both servers, an owner took its idle lifelines for sound until a keepalive failed, 30 s later. A crash in that time left no proof.
It now repeats the greeting whenever its other link to that server is new, and the server's host resets a lifeline that it does not know.
The server gives no answer, which a paused owner would leave unread. Dialling a new lifeline instead was no option: closing the old one would be a false proof.

## The gap in an open

An opener that crashes after it is made the owner, and before it has a lifeline, leaves no proof. My first plan kept "still opening" in the leader's memory. A change of leader then locked the heap.
So the record has a mark, and an open returns only once that is stored. An owner without it has written nothing, and the old rule is safe for it.

The same mark does two more jobs. Taking it off stores a server's proof, and if that proof was false, the owner puts it back. Programs of 0.6 never set it, so their crashes reopen as before.
It lives in the owner's label, since nodes of 0.6 store that as it is.

## What it costs

- A dead machine's heap needs an operator or the option. So does one whose container moves, or restarts with a new network, after a power cut.
- An open takes one more handshake and one more write to etcd, in a row: 4.2 ms became 6.5 ms in one run of the simulator.
  With real processes on a crowded machine, the medians of three runs went from 26 to 28 ms to 31 to 34 ms. That is rough, since the new build was less optimized.
- Each open heap holds three more descriptors, and two more connections on servers. With four servers, 1,024 descriptors hold 102 heaps instead of 145. Hits and misses are untouched.
- A program of 0.6 that is cut off still loses its heap, once its connections have timed out.

## A wrong guess

Clearing the owner's token looked like the natural release. But readers take a heap with no token for one whose copies are level. So a release makes a new owner that never connects, a state that crashes already reach.
