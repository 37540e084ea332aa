# Reading CSV cells

## The problem

The first reader sorted each cell into a kind, counted the kinds, and converted with a second piece of
code. The two disagreed. Inference knew that `02134` was not a number, but a column whose type came
from the frame skipped inference, and the converter gave 2134. The same gap let in a 20-digit ID as a
double. Meanwhile inference refused whatever it was unsure of, and that was 81 of 475 public files
that pandas and DuckDB both load.

## Options

| Option | Verdict |
|---|---|
| Add the missing checks to the converter | Fixes the known rows, but leaves two definitions of a number |
| A kind for each new form, as before | The kinds multiply: seven marks for thousands, by two for the fraction, and two orders of a date |
| **Each cell gives the set of readings that keep its meaning, and a column takes the intersection** | Chosen |

With sets, a fixed type is only a mask, so it cannot be laxer than inference. Threads merge by AND.
A tally stores just the cells that removed a reading, which are also the ones that a message should
name. A column that has become text is no longer classified at all. The CPU time of a load of 2 million
rows stayed within the noise of a busy machine: 1.2 to 1.6 s, against 1.2 to 1.8 s before.

## What counts as doubt

- **The marks are settled before the type is applied.** Otherwise a column of integers would find one
  reading left for `1.234`, and take it for 1234.
- **Other columns are evidence for a number's marks, but not for a date's order.** One program writes a
  file's numbers, but dates are often pasted in as text. The delimiter must agree too, because `1,5` in
  a file of tabs may be a list.
- **`NA` in a string column** is null only if it is bare while the rest is quoted without need.
  Treating it as null everywhere, as pandas does, loses Namibia.
- **Long fractions round.** Checking every digit would make text of NumPy's `%.18e` and of most
  coordinates. Only numbers with 14 or more digits before the mark are printed back and compared.

A stray cell used to be an error, on the theory that it is a footer. Real files have `At-Large` and `-`
far more often. The cost is that a `Total` row now loads, so the summary carries a note with its line.

## Quotes

Blocks used to be cut by the parity of quotes, which `12" pipe` breaks. The cutting thread now visits
each quote, 64 bytes at a time, and asks whether it starts a cell. Text with no quotes costs one
`memchr`.

## Formats

Abseil's parser skips `%Z`, ignores `%j`, takes any number of digits for `%Y`, and ignores `%p` without
`%I`. I kept it, and rewrite or refuse those fields before it sees them. Zone names other than UTC and
GMT are errors, because CST and IST each have several meanings.
