# A half-dead drive passed for a second copy

**Found by** an independent, model-run test of the fixes for flash.

**How it showed.** Every other 512 KiB of a drive failed. After 42,000 failed reads the pool was healthy, and one death then blocked reads.

**Cause,** from reading. Each sound read excused all earlier failures.

**Fix.** Errors count between sound reads too, until there has been none for a minute. Wrong bytes still count only in a row.

**Test.** `Flash.ADriveThatFailsEveryOtherReadIsFailing`.

**Cost.** A drive with 32 scattered bad pages is replaced, and as a last copy it holds up its repair.
