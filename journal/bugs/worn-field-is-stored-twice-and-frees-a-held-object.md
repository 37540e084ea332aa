# Worn field is stored twice and frees a held object

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** After 8,191 refusals, a stale copy is stored or exchanged, and frees the payload of the job in hand.

**Cause.** A worn object's tickets repeat, so the copy has the bytes of the held field (src/containers/fresh_serials.hpp:33).

**Fix.** Fields have [a real move and a destructor](../fields-that-move.md), and tickets are gone.

**Test.** `SpentCopiesTest.ResettingACopyFreesNothingAfterManyMoves`.

**Cost.** That of the new field.

**Tried and failed.** [More serial numbers](spent-ticket-comes-round-again.md), which only made it rarer.
