# A coordinator that runs out of descriptors

**Found by** a model's reading of the docs, which say that only descriptors limit a coordinator's connections.

**What was tried.** A coordinator had a limit of 64 descriptors, and 71 programs each opened a heap. Then etcd and a server
were killed, and etcd was restarted. In four runs of four, a program that had its heap open saved its next writes. New
connections wait in the kernel until there is room, so `farheap status` timed out meanwhile.

**Verdict.** No promise is broken: only servers have a memory bound. The limit stays in docs/operating/security.md.
