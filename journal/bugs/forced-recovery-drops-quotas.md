# A forced recovery drops quotas

**Found by** an independent, model-run test.

**How it showed.** A recovery that heard no server with a roll went on with no quota, for good.

**Cause.** Quotas came only from the newest roll that was heard at the time.

**Fix.** If the witnesses have not vouched for that roll, every later one notes its number. A server that returns with a later roll from before the recovery brings back each quota that its tenant lacks.

**Test.** `ForcedRecovery.DropsNoQuotaThatOnlyMissingServersKnow`.

**Cost.** A quota that was lifted meanwhile comes back too, with a line in the log. Drains do not come back.
