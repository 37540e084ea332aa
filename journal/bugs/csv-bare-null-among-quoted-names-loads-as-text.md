# Csv bare null among quoted names loads as text

**Found by** an independent, model-run test of the fixes to disks, CSV and queries.

**How it showed.** A bare `NULL` among quoted strings that all have a space loads as text, with no note.

**Cause,** from reading. quotes_are_needless (src/containers/frame/csv/text_marks.cpp) now counts quotes round any space as needed, and check_null_words_are_text goes by it.

**Fix.** None yet. One to try: Use 0.5.0's test of needless quotes for that check, or leave a note.

**Test.** `tests/known_bugs/csv-bare-null-among-quoted-names-loads-as-text`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
