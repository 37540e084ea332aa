# shellcheck shell=bash
# Promise: what a temporary owns is freed if a container refuses it. No fault.
# `append` of a temporary range throws, here because the root has been removed. The objects that its
# elements own stay allocated, and the caller has nothing left to free them with.
# Cause: `append` does not treat a temporary range as `push_back` treats a temporary value (detail::Expiring).
# Shows every time. The control passes the same element to `push_back`.
# seconds: 2
pool
out=$(prog "$(triggered && echo append || echo push)" 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
