# A plug-in with a helper library failed once it was replaced

**Found by** an independent, model-run test of the operator's tools. [Keeping its file open](plug-in-fails-once-its-file-is-removed.md) caused it.

**How it showed.** A plug-in that found a library through `$ORIGIN` was installed again. Every plug-in call then threw until the servers restarted.

**Cause.** The process loaded it as `/proc/PID/fd/N`, so that was its origin.

**Fix.** The server notes the library's search path at its start, and passes it on in `LD_LIBRARY_PATH` once the name leads elsewhere.

**Test.** `CopiedPlugInTest.StillRunsOnceItsFileHasGone`, whose plug-in now has such a library.

**Cost.** None. Helper libraries are still found by name, so a new process gets the ones that are installed now.

**Tried and failed.** Nothing.
