# shellcheck shell=bash
# Promise: a column is typed only if every cell fits beyond doubt, and is otherwise unchanged text.
# An export for the Thai province of Nan has "Nan" in every row of a column. That is not a null
# word, yet the column loads as float64 nulls, with no note, even with `null_words = {}`. pandas
# keeps the text. In a column of numbers, "nan(abc)" becomes null likewise.
# Cause: fast_float takes "nan" and "nan(...)" in any case
# (src/containers/frame/csv/numbers.cpp:76-79), and a NaN is stored as null. It shows in every run.
# The control has the province of Tak.
# seconds: 30
pool 256MiB 3
if triggered; then name=Nan; else name=Tak; fi
printf 'province,rain\n%s,12\n%s,30\n' $name $name >rain.csv
out=$(prog) || unclear "it failed: $out"
[[ $out == "string $name" ]] && holds "loaded as $out" || bug "\"$name\" loaded as $out"
