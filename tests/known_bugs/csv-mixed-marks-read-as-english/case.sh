# shellcheck shell=bash
# Promise: a column is typed only beyond doubt; csv.md: between semicolons, 1.234 and 1,234 are
# "what the file's other numbers show".
# A German file has weights of 1.200 (twelve hundred) and 2,750 (two and three quarters), beside
# prices such as 3,5. They load as 1.2 and 2750, with no note.
# Cause: src/containers/frame/csv/inference.cpp:114 takes the first grouping that fits, which is the
# comma, though the point fits too. It ignores the marks that other columns show. It shows in every
# run. The control writes 2,75.
# seconds: 30
pool 256MiB 3
weight=2,75
triggered && weight=2,750
printf 'kg;price\n1.200;3,5\n%s;4,25\n' $weight >weights.csv
out=$(prog weights.csv 2>&1) || unclear "$out"
[[ $out == "1200 2.75" || $out == text ]] && holds "kg: $out"
bug "1.200 and $weight loaded as $out"
