# Many reading threads outgrow the limit, and the process is killed

**Found by** an independent, model-run test of 0.6.0.

**How it showed.** 200 threads read values of up to 40 KB under a limit of 128 MiB. The budget shrank to 8 MiB, and the kernel killed the process.

**Cause.** Each thread that had ever read kept 512 KiB for receiving datagrams. The budget could only give way to that.

**Fix.** A buffer is borrowed from a pool for one call. Only the holder of a link's lock receives, so the pool follows the number of links. Up to 32 buffers are made to keep busy threads apart. The same program now keeps a budget of 70 MiB.

**Test.** `ReceiveBufferTest.ThreadsThatReceiveInTurnShareOne`.

**Cost.** One locked instruction on the thread's own cache line, beside a system call. The buffers no longer go when a thread ends.

**Tried and failed.** Two ways were not built. Charging the buffers changes nothing, since the budget already gave way to them. A buffer for each core would cost one wandering thread as many buffers as the machine has cores.
