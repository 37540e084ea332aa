# Hash key that follows a setting is missed

**Found by** a model's reading of 0.6.0, and then a run.

**How it showed.** One binary, under another setting, encoded keys otherwise. All 100 read as absent, with no `TypeMismatch`.

**Cause.** A map's keys were checked once for each build ID.

**Fix.** Each opening checks them, as it did an ordered map's. The code for build IDs is gone.

**Test.** `ChangedKeysTest.TheSameBuildIsRefusedIfASettingChangesAKeysBytes`.

**Cost.** A scan of the keys at each opening, for maps whose keys have a codec of the program's and no `kIsStableKey`.

**Tried and failed.** Nothing.
