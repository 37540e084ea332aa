# A pop into an `optional` leaked what the value owned

**Found by** an independent, model-run test of the library.

**How it showed.** The manual's `while (std::optional<Job> next = jobs.pop_front())` leaked 100 of 100 payloads.

**Cause.** An `Owned` converted by itself, and so gave up its claims.

**Fix.** The conversion does not compile, and the error says to use `auto`.

**Test.** `Refused.OWNED_INTO_OPTIONAL`.

**Cost.** A change of source.

**Tried and failed.** Nothing.
