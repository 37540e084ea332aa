# A hung plug-in takes two servers out

**Found by** an independent, model-run test of the plug-ins' process.

**How it shows.** A plug-in that hangs on one value gets two servers replaced, and its call throws `Unavailable`, not `InvalidArgument`.

**Cause.** The worker waits 10 s for the plug-in, but a server that an owner cannot reach is replaced after 2 s.

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/hung-plug-in-takes-two-servers-out`, which is expected to fail.
