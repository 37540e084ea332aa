# An integer loses digits beside floats

**Found by** an independent, model-run test of 0.6.0.

**How it showed.** `append_row` rounded an ID in a float64 column. Reading the code showed the same in `==`, `!=`, `is_in`, `fill_null` and `if_else`.

**Cause.** Each cast the integer to a double.

**Fix.** They throw unless the double is exact. Arithmetic, `<` and `to_float()` still round. A query marks the conversion as it marks
arithmetic that must not overflow. A server of 0.6.0 ignores that mark, so it rounds a column's values until it is upgraded.

**Test.** `UnfitValuesTest.AnIntegerIsNeverRoundedToBeStoredOrMatched`.

**Cost.** One more pass over an integer column that meets floats in those calls. It was not timed.
