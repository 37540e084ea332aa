# `export_arrow` cuts names at a NUL

**Found by** an independent, model-run test of the client library.

**How it showed.** A column's name arrived only as far as its first NUL, with no error.

**Cause.** Arrow's names are C strings in UTF-8, and a frame's are any bytes.

**Fix.** A name with a NUL, or one that is not UTF-8, throws `InvalidArgument`.

**Test.** `ArrowTest.RefusesANameThatItCannotExportWhole`.

**Cost.** Such a column must be renamed.
