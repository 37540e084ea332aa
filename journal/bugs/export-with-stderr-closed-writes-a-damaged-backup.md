# An export with standard error closed wrote a damaged backup

**Found by** an independent, model-run test of backups.

**How it showed**: `heap export 2>&-` exited with 0, and `heap import` refused the file.

**Cause**: The file was given descriptor 2, so progress lines went into it.

**Fix**: `farheap` first opens `/dev/null` in place of any closed standard stream, for every command. Input
and output are opened the wrong way round, so an export to a closed output fails instead of vanishing.

**Test**: `ExportFile.NeverTakesThePlaceOfAClosedStandardStream`,
`ExportFile.ThatGoesToAClosedStandardOutputFails`.

**Cost**: None.

**Tried and failed**: Nothing.
