# A changed type was not refused once its layout record was lost

**Found by** a model-run reading of the code.

**How it showed.** With a shard lost, a third of the roots opened as a struct whose fields had changed places. `migrate_root` threw `DataLost`
for a migration that was done, and a heap of a later format opened.

**Cause.** A lost `layout` or `format` record was taken to agree with the program.

**Fix.** Both have [mirrors](lost-record-hides-sound-container.md). If a layout cannot be read from those either, opening the root throws `DataLost`.

**Test.** `LostRecords.AChangedTypeIsRefused`, `AMigrationKnowsThatItIsDone`, `WithoutMirrorsALostRecordIsNeitherAbsentNorIgnored` and
`LostSettings.ALaterFormatIsRefusedThoughItsRecordIsLost`.

**Cost.** In a heap that 0.3.0 opened last, a root of structs whose layout is lost no longer opens, even with the right type.

**Tried and failed.** Nothing.
