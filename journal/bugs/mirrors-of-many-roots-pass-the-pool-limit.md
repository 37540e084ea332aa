# The mirrors of many roots took a pool past its limit

**Found by** an independent, model-run test of the client library's fixes. [The mirrors](lost-record-hides-sound-container.md) caused it.

**How it showed.** A program made empty queues until `PoolFull`. The pool then held 140% of its limit, and once could not save.

**Cause.** A root's record and header have four mirrors each, which spent no credit.

**Fix.** Making a root first pays for the mirrors of its name, type and layouts, and 512 B for its small records.

**Test.** `FullPool.IsNotOverfilledByTheMirrorsOfRoots`.

**Cost.** A nearly full pool refuses a new root a little sooner.

**Tried and failed.** Nothing.
