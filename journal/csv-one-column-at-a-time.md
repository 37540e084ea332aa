# CSV, one column at a time

## The problem

[The reader](csv-readings.md) took evidence from other columns for a number's marks, and from other cells' quotes for
`NA`. Both gave wrong values with no note. And what `write_csv` wrote did not read back the same.

## Evidence

It may now refuse a file, but never choose a value. Dropping it altogether was wrong: between tabs, `1.234` beside a
column of decimal commas would have gone from a note to a silent fraction, and R's `NA` from null to silent text.

## Showing that numbers are text

These were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| Any quoted cell is text | Many programs quote everything, and all their numbers would be text |
| An apostrophe before each such string | Needs no change for other files, but every other reader of our files would get `'94110` |
| **Needless quotes under a name that has none** | Chosen. Programs that quote everything mostly quote the header too. |

An apostrophe remains for columns whose name or cells need quotes anyway. A space counts as needing them, since some
programs quote every timestamp for its space.

A wrong guess: I first judged quotes by the file's own delimiter. The random round trip failed, because a file of one
column does not show its delimiter. Every possible delimiter now counts.

## Empty rows

Spreadsheets pad a file's end with lines of delimiters, and SQL exports write rows of nulls in the same way. Nothing
tells them apart. Refusing both would refuse many ordinary sheets, so those at the end are left out, the others are
kept, and a note says so.

## Result

Of 73 ways to save one small table, 37 load as the original does, against 39 before. The two have an integer column of
only `1,200` or `1.200` and the like, which is now text with a note. Three that loaded as text in silence now get a note
or an error.
