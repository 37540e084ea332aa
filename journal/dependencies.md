# Reading the code against its dependencies

Each use was read beside the dependency's own description: the manual pages of OpenSSL 3.0, etcd's page on its
gateway, the kernel's text on `memory.stat`, the kernel commits that add and limit `UDP_SEGMENT`, and the
headers of Boost 1.74.

## What did not match

| Dependency | The code assumed | In fact | Fixed in |
|---|---|---|---|
| cgroups | The limit is read once. | It can be lowered while the process runs. | 775b4ca |
| | Only the process's own memory counts. | `tmpfs` files and other processes count too, and in v2 so do socket buffers. | 775b4ca |
| | Every ancestor's limit file is visible. | In a v1 container, only `hierarchical_memory_limit` shows those above it. | 775b4ca |
| Boost.Context | Its `detail` functions may be called. | Only `fiber` is public. | 5c77db3 |
| | One guard page catches an overflow. | A large local array steps over it, into another task's stack. | 5c77db3 |
| | A thread's stacks may be unmapped when it ends. | `exit` may be running on one of them. | 5c77db3 |
| `sched_getaffinity` | A `cpu_set_t` is enough. | It refuses a mask shorter than the kernel's. | e5ba0d5 |
| etcd | An endpoint may end in a slash. | The gateway answers the doubled slash with a redirect. | 433ad1c |
| | A certificate's name can be a login. | The gateway does not support that, so `auth enable` must stay off. | Documented |
| Sockets | A worker gets the 4 MiB that it asks for. | Linux silently cuts it to `net.core.rmem_max`. Clients already read back what they got. | Documented |

## What matched

| Dependency | Checked |
|---|---|
| etcd | The `/v3/` paths and base64 fields. A failed compare has no `succeeded`. A transaction stays within 128 operations and 1.5 MiB. A failed compaction only repeats a step. |
| OpenSSL | The error queue is emptied before each read and handshake, as `SSL_get_error` needs. Each pre-shared key is a new session with a key, a suite and a version, and OpenSSL owns it. `SSL_key_update` comes only between whole writes. |
| Boost.Context | Making a fiber goes onto its stack and back, which the sanitizers are told. Destroying a suspended one would throw through it, so each is first run to its end. |
| UDP | A reply is at most 44 segments, against a limit of 64. A route with a small MTU gives `EINVAL`, and one with IPsec or no checksum offload gives `EIO`: both fall back on single packets. A receive slot holds the 64 KiB that `UDP_GRO` can join. |

In a network namespace whose loopback had an MTU of 1,280, that fallback worked, with IP fragments: a read of
32 KiB took 180 µs, against 20 µs at 1,500. IPsec was not tried.

## cgroup v2 on a real kernel

The usual test machines have memory on v1, so v2 had only met trees of fake files. These runs were on Debian's
Linux 6.1 under QEMU's software emulation, with the pool in the same guest (commit b444501). That is many times
slower than hardware, so they show that the files are read rightly, and not that the margin is enough at full
speed. The program loaded a map of 300 or 400 MiB, read and overwrote it at random, and checked every value.

| Limit of 128 MiB | Budget | Peak | Result |
|---|---|---|---|
| `memory.max` | 108 MiB | 115 MiB | No event |
| `memory.high` | 108 MiB | 115 MiB | No event |
| On the parent of a group with no controller | 108 MiB | 115 MiB | No event |
| Inside a cgroup namespace | 108 MiB | 115 MiB | No event |
| A neighbour then writes 40 MiB to `tmpfs` | Fell to 70 MiB | 123 MiB | No event |
| `memory.max` then falls to 80 MiB, by 2 MiB a second | Fell to 55 MiB | 114 MiB | No event |
| `memory.high` then falls to 80 MiB at once | Fell to 57 MiB | 114 MiB | Throttled, and below it after 5 s |
| The same, and `memory.max` follows 2 s later | | 114 MiB | **Killed** |

The last cannot be helped: writing a `memory.max` below the present use kills at once. Under a limit of 48 MiB
(commit da4289b), a map of 150 MiB had a budget of 26 to 30 MiB, a peak of 35 MiB, and no event.
