# A plug-in call fails on a server that is out of descriptors

**Found by** an independent, model-run test of the servers' fixes.

**How it shows.** A plug-in call throws `InvalidArgument` if one server cannot start its plug-in process, though the other copy could run it.

**Cause.** A failure to start the process is answered as a bad request.

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/plug-in-call-fails-on-a-server-out-of-descriptors`, which is expected to fail.
