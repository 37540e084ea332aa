# Large values on a path that loses packets

## The problem

With 1 ms each way and 0.5% loss, a miss on a value of 64 MiB had been seen to take 15 s, and a flush 53 s. The promise is 5 s.
Such a value is one frame on one TCP connection. Reno and CUBIC take each lost packet for congestion, which allows about
1.22 × 1,448 B ÷ (2 ms × √0.005), or 12.5 MB/s. That is 5.4 s for the value, on a link of any speed.

## The measurement

Two servers ran in one network namespace and a program in another. A small relay between two TUN devices, with an MTU of 1,500, delayed and dropped
packets each way. The program put one value of 64 MiB, flushed, evicted it, read it back and compared it. The machine was very busy, so only large differences count.

The namespaces' default was Reno. The kernel would not let them default to CUBIC, so **CUBIC was not measured**. At so short a round trip it should act as Reno does.

| Seconds, for each of several values | Miss | Flush |
|---|---|---|
| Reno, no loss | 0.4, 0.5, 0.4 | 2.0, 1.5, 1.2 |
| Reno | 6.7, 6.5, 6.9 | 7.6, 7.7, 7.1 |
| Reno, 3 ms each way | 18.7 | 18.7 |
| **Streams ask for BBR** | 0.8, 1.3, 0.6, 0.9, 1.1 | 2.9, 1.9, 3.0, 1.4, 2.6 |
| The same, 3 ms each way | 0.7, 0.6, 0.6 | 1.3, 1.4, 1.0 |
| The same, 2% loss | 0.8, 1.0, 1.1 | 1.5, 2.0, 2.3 |
| Only the servers ask for it | 1.1, 0.8 | 9.0, 9.1 |

The 15 s and 53 s were not reproduced at 1 ms. A round trip of 5 ms would explain the first.

## Options

Bare TCP carried the same 64 MiB over the same path.

| Option | Seconds | |
|---|---|---|
| One connection, Reno | 6.2, 6.7, 6.9 | As long as the miss, so nothing in farheap adds to it |
| Half from each copy, or two connections | 3.4, 3.3, 3.5 | Over 5 s again at twice the delay. It needs reads of ranges, and proof that both halves are of one version. Halves do nothing for a flush. |
| Four connections; eight | 1.8, 1.8, 2.0; 1.2, 1.2, 1.1 | They work on any kernel. But a frame must be cut and joined across connections that different workers accept, and each costs every server memory and a descriptor. |
| Datagrams with selective repeats | Not measured | A second reliable transport, with a congestion control of its own |
| **One connection, BBR** | 0.6, 0.4, 0.5 | One socket option |

A stream now takes BBR in place of CUBIC or Reno. Any other control, such as DCTCP, was an operator's choice and stays. The host on which farheap is
developed has BBR as its default, so this is the setting that the tests have run with. Reno [was no faster](streams.md) over loopback.

## What it leaves

Any process may choose BBR, but only a privileged one makes the kernel load it, and Debian builds it as a module. The sender's control is the one that counts.
So the server's systemd unit asks for the module, which covers misses. That line has not been run under systemd.

A flush is fast only where the program's machine has the module loaded too. On a kernel without it nothing changes, and four connections would be the fix.
