# The locale changes how kernel files are read

**Found by** an independent, model-run test of 0.4.0.

**How it showed.** A program that set a global locale was killed at its memory cap.

**Cause.** Streams take the global locale. One that groups digits with spaces joins the numbers of `/proc/self/statm` or `cpu.max`. A search
of the library's imported symbols found two more: `strptime`, behind CSV date formats, read `%x` day first in Britain, and `iconv` took the
locale's encoding for an empty name. Type names, keys, metrics and messages use fmt, `to_string` and Abseil, which have no locale.

**Fix.** `src/base/plain_text.hpp` has a classic stream, and a scope for the "C" locale. `scripts/check_process_state.py` looks for other ways.

**Test.** `CgroupTest.NumbersAreReadAlikeInALocaleThatGroupsDigitsWithSpaces`, `CsvTest.ADateFormatDoesNotFollowTheLocale`.

**Cost.** Month names in CSV files are English only. Those of the program's locale were accepted by accident.
