# A server that was skipped in a rotation counted as a copy

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A server was frozen through `key rotate` and `key switch` with `--skip-silent`. It rejoined with the old secret, and took shards that nobody could read. The pool was healthy, and copying the file did nothing.

**Cause.** The server could still dial out, and read its file only when told to. `key reload` could not connect to tell it.

**Fix.** The news of a step names the secret in use. A server that lacks it hangs up on the coordinators, says why, and reads its file again until it has it.

**Test.** `Rotation.AServerThatLacksTheSecretInUseCountsForNothingUntilItsFileIsCopied`.

**Cost.** None.
