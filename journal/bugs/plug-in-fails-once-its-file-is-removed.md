# A plug-in failed once its file was removed

**Found by** an independent, model-run test of the servers' fixes. Running plug-ins in a process of their own caused it.

**How it showed.** After a running server's plug-in file was removed, every call threw. After it was replaced, one call could mix two versions.

**Cause.** A worker's plug-in process loaded the libraries by name, at its first call.

**Fix.** The server keeps each file open. Once the name leads elsewhere, the process loads the open file.

**Test.** `CopiedPlugInTest.StillRunsOnceItsFileHasGone`.

**Cost.** A descriptor for each plug-in. The libraries that a plug-in itself needs are still found by name.

**Tried and failed.** Nothing.
