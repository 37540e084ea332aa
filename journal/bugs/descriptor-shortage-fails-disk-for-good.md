# A shortage of descriptors failed a disk for good

**Found by** an independent, model-run test of the disks.

**How it showed.** After a burst of idle connections a server said that its disk had failed, and a pool of two saved no more.

**Cause.** A new segment could not be opened, and every error but a full disk was final.

**Fix.** EMFILE and ENFILE are tried again, as a full disk is. A failed open has written nothing.

**Test.** `DiskShortage.OfDescriptorsOnlyDelaysTheLog`.

**Cost.** None.

**Tried and failed.** Nothing.
