# An overwritten object with a bad key and value was never mended

**Found by** an independent, model-run test of records under faults.

**How it showed.** A byte of a key and of its value went bad on one server, and the program overwrote that key. `verify` exited with 2 for ever. After the other server's death, `size()`, loops and exports threw `DataLost`, though every key was sound.

**Cause.** The write could not find the stray, which stayed beside it. Only a fill removed an object that a complete twin lacks. Scrubbing and `verify` asked only for the same version.

**Fix.** Any mend removes a stray if a complete twin's watermark covers it, and that twin's page of the cell is whole and sound, shows what its unsaved writes replaced, and lacks the version. The cell's older objects that the twin lacks go first, since the stray may be their tombstone. `ShardCopy::remove_stray` asserts that none is left when the stray goes.
If the twin has the version and this copy has the key already, the mend used to leave the stray too. It no longer does.

**Test.** `Damaged.AnObjectThatCannotBeToldFromItsSuccessorIsMended`, and `DamagedInACatchUp.*` for the tombstone. `Damaged.AStrayStaysWhileItsSuccessorMayBeTakenBack` holds a case that must not be mended.

**Cost.** None.

**Ruled out.** Merging the twin's whole page, as a fill does. A complete member forgets tombstones, so a page that was delayed could bring back an erased neighbour.

**Left.** If the twin is lost before the next pass of scrubbing, nothing can show that the stray is outdated, and counts and loops still throw `DataLost`.
