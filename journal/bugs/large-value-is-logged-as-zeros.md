# A large value is logged as zeros

**Found by** a model-run test of real pools with disks, in which three programs overwrote values of 64 MiB between power cuts. No release had the bug.

**How it showed.** After both servers of a shard had restarted, a flushed value threw `DataLost`: every copy of it was corrupt. No server had reported damage to its disk.

**Cause.** A server that is short of memory frees a large frame as it copies the value into the store, from 2 MiB on. The log then took the value from that frame, so it got zeros,
and its own checksum covered those. Memory had the right bytes, so `verify` passed until the restart, and a checkpoint in between mended the disk. Repairs and mends took the same path.
The disk's tests never freed a frame.

**Fix.** The log takes the value from the pages that it was copied to, through `Write::visit_value`. So does the check of a write's checksum.

**Not chosen.** Keeping the frame until it is logged would take up to 64 MiB more, just when there is none to spare.

**Wrong guess.** That a rollback had restored stand-ins. But the log had the objects at their full size.

**Test.** `ArchiveTest.KeepsALargeValueWhoseFrameWasFreedAsItWasCopied`. The server in all of the disk's tests now wipes what it has copied.
