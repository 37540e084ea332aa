# A clone had a root without its contents

**Found by** reading, and then forced on real processes.

**How it shows.** A root's removal has reached only one server of its shard at the instant of a clone or an export, and that server then dies or hangs. The copy succeeds, and has the root, but empty.
A migration renames its root with one such write too, and there the copy would have neither the old contents nor the new.

**Cause.** The roots were read twice: first to choose the containers, and then as part of the copy. Either server's answer is right for a write in flight, but not one of each. The simulator's reader knows no roots.

**Fix.** The settings and the roots are read once, and the copy gets those very records.

**Test.** `Clone.HasARootWholeOrNotAtAllThoughOnlyOneServerHadItsRemoval`
