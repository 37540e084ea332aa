# Server that is loading keeps a retired key

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A key is rotated and retired while a server loads its disk (a pause stands in for a long load). Every command succeeds, and its file is current. It joins at step 0, and refuses the new key.

**Cause,** from reading. It reads its keys before the load and never again (src/server/server.cpp:121,136), and it is `gone` until it listens, which the commands pass over in silence (apps/farheap/rotation_commands.cpp:44).

**Fix.** None yet. One to try: Read them again before listening, and name the servers that were passed over.

**Test.** `tests/known_bugs/server-that-is-loading-keeps-a-retired-key`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
