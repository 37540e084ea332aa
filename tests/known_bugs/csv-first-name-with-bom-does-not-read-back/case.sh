# shellcheck shell=bash
# Promise: what is written reads back.
# A first column name starts with U+FEFF, as one does when another tool has read a spreadsheet's
# file. The frame's own CSV then cannot be loaded into a frame with the same schema.
# Cause: needs_quotes (src/containers/frame/csv/writer.cpp:30) leaves the name bare, and
# text_input.cpp:75 strips the mark. It shows in every run. The control's name is plain.
# seconds: 30
pool 256MiB 3
name=id
triggered && name=$'\xef\xbb\xbfid'
out=$(prog "$name" 2>&1) || unclear "$out"
[[ $out == 1 ]] && holds "the row read back"
bug "$out"
