# An adopted heap serves the history that was rejected

**Found by** an independent, model-run test.

**How it showed.** An operator forgot a server, as `heap adopt --from` advised. It restarted during the repair, and a healthy pool then read from both histories.

**Cause.** The adopted record still gave that server its spans, so it kept its objects.

**Fix.** The recovery no longer makes the second history. Where two arise otherwise, adoption takes every copy off the record whose server holds the other one, or has not said which it holds.

**Test.** `ForcedRecovery.AdoptionEmptiesTheCopiesOfTheOtherHistory`.

**Cost.** A shard is lost if only a forgotten server that this leader has never heard has it.
