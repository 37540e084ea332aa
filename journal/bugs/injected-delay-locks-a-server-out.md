# An injected delay locked a server out

**Found by** an independent, model-run test of the core.

**How it showed.** Under a `delay` rule, a server whose first heartbeat passed 8 KiB was refused for ever with "sent too long a handshake". It bent fault tests, and harmed no real pool.

**Cause.** The handshake's limit counted all bytes from the socket, with those that still waited in the injector's queue.

**Fix.** It counts the bytes that were given to TLS.

**Test.** `StreamFaultsTest.WhatIsDelayedBehindAHandshakeIsNoPartOfIt`.

**Cost.** None.

**Tried and failed.** Nothing else was tried.
