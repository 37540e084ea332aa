# Many removals in a planned stop lock out readers

**Found by** an independent, model-run test.

**How it showed.** While a server was stopped, 10,000 short-lived heaps came and went. It returned with two removed heaps, which became orphans and shut their names.

**Cause.** The catalog kept only its last 10,000 removals, whoever had missed them.

**Fix.** A removal names the holders that were away, and those that name any have 10,000 places of their own. Keeping each until its holders return would have no bound.

**Test.** `OldRemoval.IsRememberedThroughAnyChurnIfAHolderWasAway`.

**Cost.** Up to 10,000 more small records in etcd. A holder that neither the last record nor this leader knows of still makes an orphan after 10,000 removals.
