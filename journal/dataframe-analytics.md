# Quantiles, distinct values and old rows

## Exact or approximate

Sketches would fit the folds that servers already run, in one pass. But answers are meant to be pandas', so these are exact, and made of operators that already keep to a budget:
a group-by on the keys and the value, and a sort. Servers reduce repeated values on the way, and need no new fold. All parts are sorted by the keys and read side by side. A join would have been shorter, but it never matches a null key.

The passes must see the same rows. A frame's snapshot gives that. A vector or a map can change between passes, so it is copied first. Nothing here has been timed. A quantile with no key could do without the sort, by narrowing histograms.

## Dropping rows

Each group stores the number of its first row, and servers compute `row_number()` from that. Numbering from zero again would need an offset in every plan, which an older server would ignore, and so answer wrongly.
So rows keep their numbers. That also makes `drop_rows_before` safe to repeat, and safe beside another thread's drop, which a count of rows would not be.

The group that is cut cannot change in place, since a running query or a restart may need it whole. Hiding its first rows by a filter would slow every query, so its rest is copied under another key.
A snapshot holds a token, and groups are erased once no older token lives. What a crash leaves is found by counting the container's objects, so it needs no record.

## Time

`t + 90min` and `floor(15min)` are integer arithmetic between two conversions, so they throw on overflow as integers do. `std::chrono::months` converts silently to 30.4 days, so it is refused.
