# shellcheck shell=bash
# Kind: loss.
# Promise: TYPE-5. migrate.hpp: "`convert` cannot free what that points to, or take its owning fields".
# A map's values own documents through a UniqueField, and each document owns its text. The conversion moves each text into a new
# document with exchange(), and is cut short half way. The root is old again, and half of its flushed documents have no text.
# Cause: Layout::points_to_owners counts only a plain Ptr that leads to owning fields, and Catalog::convert returns early for a
# root with no plain pointers. So check_objects_may_disown refuses nothing behind a UniqueField or a SharedField.
# The control's root holds a Ptr, where the move is refused and the conversion copies instead.
# A fix to try: Count every far pointer whose target has owning fields.
# timing
pool
out=$(prog "$(triggered && echo owning || echo plain)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
