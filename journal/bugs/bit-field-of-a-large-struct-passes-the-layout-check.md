# Bit field of a large struct passes the layout check

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** A changed bit-field of a large struct is not noticed, so a new program misreads the root.

**Cause.** Bit-fields were located only in structs of up to 32 KiB, whose specimen fitted the stack.

**Fix.** The specimen is allocated, and the search skips arrays. A stored layout with no widths is accepted, and the first opening adds them. A lone bit-field whose width cannot be seen needs vouching.

**Test.** `StricterLayouts.ABitFieldOfALargeStructWithNoStoredWidthMustBeConfirmed`, since [a later fix](bit-field-changed-with-the-upgrade-is-misread.md).

**Cost.** A width that changes in the same build as the upgrade cannot be noticed.

**Tried and failed.** Nothing.
