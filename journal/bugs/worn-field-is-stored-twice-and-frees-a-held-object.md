# Worn field is stored twice and frees a held object

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** After 8,191 refusals, a stale copy is stored or exchanged, and frees the payload of the job in hand.

**Cause,** from reading. A worn object's tickets repeat, so the copy has the bytes of the held field (src/containers/fresh_serials.hpp:33).

**Fix.** None yet. One to try: More bits, or a field with a real copy constructor.

**Test.** `tests/known_bugs/worn-field-is-stored-twice-and-frees-a-held-object`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
