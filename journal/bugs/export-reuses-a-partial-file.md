# An export reused a file that it found

**Found by** an independent, model-run test of backups.

**How it showed**: With a `FILE.partial` of mode 644 in place, the backup was readable by all, and a hard link
to that file was overwritten.

**Cause**: The file was opened with `O_CREAT` alone.

**Fix**: A partial file that nobody has locked is removed, and the export makes its own with `O_EXCL`.

**Test**: `ExportFile.IsNewEvenIfAnotherExportLeftOne`, `ExportFile.IsLeftAloneWhileAnotherExportWritesIt`.

**Cost**: None.

**Tried and failed**: Nothing.
