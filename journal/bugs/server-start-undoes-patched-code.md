# A server's start undid changes to its code

**Found by** an independent, model-run test.

**How it showed.** A server crashed as it started, if a preloaded library had moved its code to huge pages. A debugger's breakpoints vanished too.

**Cause.** It [drops its read-only pages](full-server-passes-its-bound-by-its-code.md), and took each for its file's. An anonymous copy comes back as zeros.

**Fix.** It drops only the pages that `/proc/self/pagemap` gives as a file's.

**Test.** `StartupPages.StayIfACopyHasTakenTheirPlace`.

**Cost.** A server that cannot read that file drops nothing, and keeps about 5 MiB more.

**Rejected on paper.** `MADV_PAGEOUT` loses nothing, but passes over pages that another process maps too, as it does most of a library's.
