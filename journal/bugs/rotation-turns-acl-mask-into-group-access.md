# A rotation turned an access list's mask into access for the group

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After `key rotate`, the secret file's group could read it, and the user whom its access list named could not.

**Cause.** The new file got the old mode, whose group bits were the mask, but not the list.

**Fix.** It gets the list too, by the code that `write_csv` uses. If it cannot, the step is refused.

**Test.** `Rotation.KeepsTheAccessListOfTheSecretFile`.

**Cost.** None.

**Tried and failed.** Nothing.
