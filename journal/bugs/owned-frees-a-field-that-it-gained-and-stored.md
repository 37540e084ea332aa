# An `Owned` frees a field that it gained and stored

**Found by** the model that fixed [spent tickets](spent-ticket-comes-round-again.md), and shown by an independent, model-run test.

**How it showed.** A field was assigned into an `Owned`, and a copy of the value was pushed. The object went round the queue for 16,384 tickets, and was held unstored. The end of the first `Owned` then freed it.

**Cause.** An `Owned` watches the tickets that it came with. No code runs when it gains a field, so its end goes by that field's bytes, which a later ticket can repeat.

**Fix.** None. Store the value with `*std::move(owned)`.

**Test.** `SpentTicketsTest.KnownBugAFieldThatAnOwnedGainedAndStoredFreesItsObjectWhenTheyWrap`.

**Rejected, without being built.** To free no gained field would leak each one that is not stored, which `Owned` promises not to do. To look for new fields at each `*` and `->`
makes a loop over a large value quadratic, and misses a reference that is kept.
