# Bit-field changed with the upgrade is misread

**Found by** an independent, model-run test of 0.7.0.

**How it showed.** A program of 0.5 stored a struct of 64 KiB with a field of 12 bits. Its next build had 0.7, and 8 bits there. The root opened, and 1000 read as 232.

**Cause.** 0.5 [recorded no widths](bit-field-of-a-large-struct-passes-the-layout-check.md) in a struct of over 32 KiB, and the first opening added its own.

**Fix.** A root that is not empty is refused if the program sees such a width and no stored view has one, until `confirm_root_type` vouches for it. Roots of 0.2 already had that rule. A reader of a published heap now confirms for itself, in memory.

**Test.** `StricterLayouts.ABitFieldOfALargeStructWithNoStoredWidthMustBeConfirmed` and `Readers.ConfirmATypeForThemselves`. They store the layout with its width cut out, as the earlier fix's test did. The script needs a build of 0.5.0, and was not run.

**Cost.** A program that comes straight from 0.5 with such a struct needs one call, even if the struct is unchanged.

**What is left.** The old width cannot be known: the layout lacks it, and the spare bits beside the field may hold anything. A root that 0.6 or 0.7 has opened already has that build's width, right or wrong. Small structs in layouts from before any width was recorded are still taken on trust.
