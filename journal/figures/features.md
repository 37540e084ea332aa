# Figures up to 0.6: handovers, clones and the cipher

The manual held these figures until release 0.7.

## Handing a heap over

### Measurements

`farheap-bench redeploy` runs both processes in one cgroup of 512 MiB, on 8 cores, with four servers on the same machine. They make a million Zipf reads a second
of 3.1 GiB of 512 B values, and update one in 20. They flush each second.

| | A handover, in three runs | Fenced at once (`--abrupt`), in one |
|---|---|---|
| Updates lost | 0 | 19,136 |
| From the old process's last write to the new one's first, with the last flush | 16 to 21 ms | 52 ms |
| Until the budget is within a tenth of the old one | 0.2 to 0.3 s | 0.1 s, once the old process has exited |
| Until misses are within a tenth of the usual 17.6% | 0.4 to 0.5 s | 4.8 s |

A loop over the map streams one budget in 0.36 to 0.43 s.

## Clones and backups

### Speed

Every object passes through the caller, on three threads. It holds up to eight pages, each of 256 KiB or one larger object. Once a page has been large, it reads that container a page at a time.
These are single runs of [`farheap-bench clone --cores 6`](../methods/benchmarks.md#clone) at 3.5 M accesses a second, over loopback on 16 vCPUs of AMD EPYC while the other 16 were overloaded.
Every value in the clones was right, and their transfers summed to zero.

| Options | The clone took | The owner's p99 before; during | Bad seconds, of 2 allowed |
|---|---|---|---|
| None: 6,400 MiB of values | 17 s, or 390 MB/s | 106; 201 µs | 7 of 19: **missed** |
| `--data 3200MiB --cap 256MiB --preallocate --clone-rate 150MB` | 23 s | 149; 156 µs | 2 of 25 |

Where the owner's tail matters, give servers [`preallocate`](../../docs/internals/server.md#memory), and the command a `--rate`.

## Security

### Cost

Access control has no off switch, so `farheap-bench transport` times its parts. This is one run over loopback,
on an idle virtual machine with 32 vCPUs of AMD EPYC without AVX-512. With AVX-512 and VAES, the cipher is
[several times as fast](../cipher.md) on long messages.

| Part | Cost |
|---|---|
| Sealing and opening a datagram of 300 B; 1,400 B; 9,000 B | 0.24; 0.77; 4.6 µs |
| A datagram's round trip, both ends polling | 11.6 µs |
| One stream of 32 KiB frames, from one core to one core | 1.2 GB/s |
| Opening a connection, both ends together | 0.6 ms |
