# A bad sector in a checkpoint kept a server from starting

**Found by** an independent, model-run test of the disks.

**How it showed.** The server exited at every start with "No data available", so its sound copies were out too.

**Cause.** Only EIO counted as the medium's error. With `O_DIRECT`, Linux passes on the block layer's own codes.

**Fix.** ENODATA, EILSEQ, EBADMSG and EUCLEAN count too, and cost only that checkpoint's copy.

**Test.** `ReadError.*`.

**Cost.** None. A bad sector in the log [does stop the start](passing-read-error-rolls-disks-back.md).

**Tried and failed.** Nothing.
