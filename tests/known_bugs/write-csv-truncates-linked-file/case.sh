# shellcheck shell=bash
# Promise: a file is replaced only once the new one is complete.
# If the path is a symbolic link to a regular file, write_csv truncates that file at once. Any
# failure (here a string that is not UTF-8; also a cancel, a pool outage or a crash) destroys the
# old rows.
# Cause: symlink_status treats a link like a pipe (src/containers/frame/csv/writer.cpp:183-187). It
# shows in every run. The control writes to the file's own name.
# seconds: 30
pool 64MiB 2
printf 'name\nann\nbob\n' | tee expected >report.csv
ln -s report.csv latest.csv
path=report.csv
triggered && path=latest.csv
prog $path || unclear "the write did not fail"
cmp -s expected report.csv && holds "the old file is whole"
bug "after a failed write the file has $(wc -l <report.csv) of its 3 lines"
