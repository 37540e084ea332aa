# CSV throws in doubt

## The problem

0.6.0's CSV code had had 38 bugs in 3,600 lines. Where two files had the same bytes, it took the commoner meaning and at
best left a note, which a program need not read. So final rows of nulls vanished, stray quotes joined rows, and
apostrophes came and went. Each fix to a guess had added a finer one.

## The rule

If a load would drop, join or change anything on a guess, it throws, and the error names the option. A note only explains
something that was kept: a column that stayed text, or an empty row that became nulls.

| Doubt | 0.6.0 | Now |
|---|---|---|
| Empty last rows | Dropped, with a note | `keep_empty_rows` |
| Quotes that join whole rows of tabs | Joined, with a note | `quotes` |
| `\"` in a cell | Kept with its outer quotes | `quotes` |
| Two delimiters that fit | Chosen by spaces and digits, with a note | `delimiter` |
| `"'-5"` | Judged by later apostrophes and the name's quotes | `guard_formulas` |
| `1/2/2023`, `1,234`, or `1.200` above `2,750` | Text with a note, or English | A format or a mark |
| Writing `=1+1` | An apostrophe | `guard_formulas` |

**Guards.** One plan kept three apostrophes as a guard that needs no option. But no guard is now written unless it is asked
for, so the reader can be asked too, and it needs no guess. Three are still read, for the files of 0.6.0. `-` and `-5` are not
formulas, and a dash is a common placeholder, so they need no option.

**Empty rows.** I first meant to refuse every one, and to keep the writer's `<NA>` and `""` so that its own files would load.
Then I gave such files to Polars and DuckDB. Both read `<NA>` as text, and `""` made Polars read numbers as strings. Both write and
read a row of nulls as bare delimiters, as pandas writes it. To refuse that would refuse any single column with a null. So only an empty
*last* row is an error, and a sheet's empty separating row is still a row of nulls, with a note.
I had missed that pandas skips a blank line, so it lost the null rows of a frame of one column. No spelling suits all three. Such a null is `""`
again, as pandas writes it: Polars then reads text, but no reader loses a row. Among strings `""` is a value, so their null stays a blank line.

**The header.** It is judged by the first 100 rows, and no longer after the whole load. Each column of values votes by whether its name is
like its cells, and a tie is refused. To refuse on any one like name would refuse `name,age,score,2020`. A pivot's labels are numbers above
numbers, so they pass only in order and above cells of another sort: years above mostly other numbers, `1,2,3` above only fractions, and
quantiles above nothing from 0 to 1. pandas's `shop,0` and its cross-table `shop,1,2,3` above counts are the twins of rows, and need `trust_header`.
The vote also refused `,town,1950,1975`, which 0.6.0 loaded. An unnamed first column that counts from 0, for three rows or more, now settles it.

## A library

These split text into cells on one core of a 2.8 GHz Xeon, from memory, at `-O3`. Each figure is the worst and best of three runs, in MB/s of CPU time
on a busy machine. Ours is 0.6.0's, and includes cutting blocks and checking UTF-8, which the others lack.

| Text | Ours | libcsv 3.0.3 | Fast C++ CSV Parser (2016) |
|---|---|---|---|
| Taxi trips, 1.2 kB | 484 to 681 | 162 to 184 | 62 to 70 |
| Taxi trips, 0.95 MB | 603 to 781 | 194 to 217 | 302 to 303 |
| The same 100 times, 95 MB | 577 to 599 | 189 to 210 | 288 to 319 |
| Quoted sentences, 78 MB | 395 to 424 | 229 to 260 | 246 to 265 |

They are the only C or C++ parsers that a search of Debian 12 for CSV gave. The second needs the number of columns when it is compiled. libcsv is 1.6 to 3.6
times slower. It does not say whether a cell that is not empty had quotes, on which `"1.10"` and R's `NA` depend, and it cannot cut text
for threads. It would replace only `records.*`, about 250 lines. So it stays the writer's quoting and the tests' reference.

## What it cost

**The code did not shrink.** The deleted guesses were about as long as what came in: two forms of quotes, JSON, `truncate_times` and the header's vote. It went from 3,601 lines to
3,695. Splitting cells was never the bulk, or the bugs: those are in what cells mean. I also drafted a parser of time formats to replace Abseil and the 285 lines that work
round it. That saved 45 lines, too few to give up a library, so I dropped it before it was built. The manual's page went from 1,714 words to 985.

Of 74 ways to save one small table, 37 load as the original does, against 38. Three more are refused with their option: padding, and two whose integers were all like `1,200` or `1.200`.
Of 38 files that pandas, Polars and DuckDB wrote with their defaults, most chosen to be awkward, the only ones refused were headers of two levels, headers that are twins of rows, and JSON.
One whose last row is all nulls is refused too. A table of dates, times, numbers and text that Gnumeric and LibreOffice saved with their defaults loads with no options.
