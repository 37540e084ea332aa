# `open_newer` fails after a change of folder

**Found by** an independent, model-run test of published heaps, inspection and metrics in 0.7.0.

**How it showed.** With a relative key file, `open_newer` and the first temporary threw after a `chdir`.

**Cause.** `Reading` kept the options as they were given.

**Fix.** It resolves both key files and the pool once, the environment's too.

**Test.** `Readers.KeepTheirKeyFileWhenTheFolderChanges`.

**Cost.** None.
