# Csv for pandas reads back with other types and names

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** CSV written with `guard_formulas = false` can read back with other types and names.

**Promise.** CSV-7. "read_csv gives back the same names, types and values, or names the option that it needs", and
guard_formulas is "false for pandas, Polars and databases. Give read_csv the same value" (docs/reference/csv.md). No fault.
A frame has text codes, 1.10 and 1.1, under a name with a comma, and a name that ends in a space. It is written and read
with guard_formulas = false. The codes come back as one number, and the name is trimmed, with no error and no note.
csv.hpp hints that the guard also covers such text, but the manual's advice and promise have no such exception.

**Cause.** For these the writer's only sign is the apostrophe (sign_of_text in src/frame/csv/writing_style.cpp), which false drops.
columns_in (header.cpp) trims even a quoted name, and is_text_by_its_quotes (inference.cpp) ignores quotes under a quoted name.
Shows every time. The control sets guard_formulas = true on both sides.

**Fix.** With `guard_formulas = false`, the reader asks whether `write_csv` could have written the header: no name has quotes that it does not need. If so, a quoted name keeps its spaces. And a column whose cells all have quotes, and look like numbers, times or bools, is an error that names `types`, unless the quotes already make it text.

**Ruled out.** Loading such a column as text would change, in silence, a spreadsheet's column of `"1,234"`. Refusing to write it would leave no way to give it to pandas.

**Test.** `CsvRoundTripTest.TextWithNoGuardsReadsBackOrNamesTheOptionThatItNeeds`, which fails without the fix.

**Cost.** Another program's file with such a column now needs `types`, but only if it is read with `guard_formulas = false`. An empty name still becomes `column_N`, as the manual says.
