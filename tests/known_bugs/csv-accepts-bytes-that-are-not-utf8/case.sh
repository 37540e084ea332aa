# shellcheck shell=bash
# Promise: bad UTF-8 is an error unless `raw_bytes` is set.
# Sequences beyond U+10FFFF, such as F5 80 80 80 or the five bytes F8 88 80 80 80, load and are
# written with no error. Strict readers refuse the file that results, and export_arrow hands the
# bytes over as large_utf8.
# Cause: the check is glibc's iconv from UTF-8 to UTF-8, which takes all 31 bits
# (src/containers/frame/csv/text_input.cpp:50-52). It shows in every run. The control has a
# surrogate, ED A0 80.
# seconds: 30
pool 256MiB 3
if triggered; then printf 'id,name\n1,a\xf5\x80\x80\x80\n'; else printf 'id,name\n1,a\xed\xa0\x80\n'; fi >in.csv
out=$(prog) || unclear "it failed: $out"
[[ $out == refused ]] && holds "the load was refused" || bug "$out"
