# A moved server stayed unreachable in a large pool

**Found by** an independent, model-run test of the core.

**How it showed.** In a pool of 40, a server came back at a new address that everyone could reach, and was called `unreachable`.

**Cause.** Only the witnesses got each roll. The others went on dialling the old address.

**Fix.** A roll that lists a new address goes to every server.

**Test.** `StuckPool.EveryServerLearnsOfANewAddressThoughFewAreWitnesses`.

**Cost.** One more message to each server after a join.

**Tried and failed.** Nothing.
