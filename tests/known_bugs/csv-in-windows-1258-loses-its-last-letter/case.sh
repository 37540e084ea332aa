# shellcheck shell=bash
# Promise: a load appends every row, with its text unchanged; `encoding` is any that iconv knows.
# A file in WINDOWS-1258 (Vietnamese) or WINDOWS-1255 (Hebrew) whose last line has no line end loses
# its last letter, with no error: "Ha Noi" loads as "Ha No". A last cell of one letter becomes null.
# Cause: these converters hold a letter back in case an accent follows, and the end of the text
# never flushes them with iconv(cd, nullptr, ...) (src/containers/frame/csv/text_input.cpp:33,72).
# It shows in every run. The control ends the file with a newline.
# seconds: 30
iconv -f WINDOWS-1258 </dev/null || unclear "iconv does not know WINDOWS-1258"
pool 256MiB 3
printf 'id,city\n1,Hue\n2,Ha Noi' >cities.csv
triggered || echo >>cities.csv
out=$(prog) || unclear "it failed: $out"
[[ $out == "Ha Noi" ]] && holds "loaded \"$out\"" || bug "loaded \"$out\", expected \"Ha Noi\""
