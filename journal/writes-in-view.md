# Which writes a new owner may save again

## The problem

A new owner levels a shard by saving the newest write that the members' tails have for each key, under a version of its own. That is right only if nothing newer was saved elsewhere.
Three independent, model-run tests broke it the same way: a server rejoined with the tail that it had when it left, heard no watermark, and no member was complete.
Its old values were saved above the ones that had been flushed in its absence.

## The options

Only the last was built.

| Option | Result |
|---|---|
| Keep old copies out of a shard that is about to be lost | In two of the three cases the server joined a sound shard. |
| Never level while no member is complete | A lost shard could take no write after a crash, and one `clear` would stop the heap's saves. |
| The server leaves its ended spans out of its tail | The other member pulls from it, and then has those writes in a tail of a span that has not ended. This was the first guess. |
| The owner looks for gaps in the record | A span can leave the record after it has been pulled from. |
| Level at the original versions | It needs a new request, and setting a copy aside rests on the rewrite being newer. |
| **Each member says which writes it has in view** | |

A member that an owner has sent a watermark since it joined has every later save, so all above that watermark is *in view*, in any member's tail. So are the writes of the first owner
that has sent it any, and all writes if it is complete. The number travels in a field of the page that was always zero. A server of 0.5.0 so says nothing, and [the record stands in for it](bugs/lost-shard-on-old-servers-stops-every-flush.md) in a lost shard.

A write out of view may also be one that was never saved, on which the members must still come to agree. So it cannot simply be skipped.

| The shard | The owner |
|---|---|
| is not lost | waits for a complete member |
| is lost, and the first member has the write | skips it, since the others will pull all that the first holds. The leader puts a server with an old span first. |
| is lost, and only another member has it | takes no write to that shard until it is whole again, or is given up with `accept-loss` |

## What is left

A program of 0.5.0 levels as it did, so new servers [refuse it such a tail](bugs/old-program-saves-a-rejoined-servers-old-values.md), and give it only to a newer one.
