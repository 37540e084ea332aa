# A list's erasure swallowed Fenced, and the job exited with 0

**Found by** an independent, model-run test of the library.

**How it showed.** A job was taken over during its last call, `ListMap::erase`. It lost an earlier push, and ended with status 0.

**Cause.** Freeing the chunks swallows errors, but did not say so, and the heap counted its `Fenced` as told.

**Fix.** It runs under `ErrorsUnheard`. So now do the like steps of a frame's drop and append, and of the hot keys.

**Test.** `FencedTidyingTest`, for the list only.

**Cost.** None.

**Tried and failed.** Nothing.
