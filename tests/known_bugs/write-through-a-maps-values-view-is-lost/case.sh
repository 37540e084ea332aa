# shellcheck shell=bash
# Kind: lost data (a write that compiles is never made), and a read of freed memory.
# Promise: "Ordinary C++ on a far container now gives the standard answer or does not compile" (changelog); P2.
# These compile, and 1 to 3 write nothing:
#   1. for (auto&& balance : map | std::views::values) balance += 50;
#   2. for (auto&& row : map | std::views::values) std::ranges::sort(row);
#   3. for (int& cell : map | std::views::values | std::views::join) cell *= 2;
#   4. auto& row = *map.get(key);   // Dangles. elements.md warns of views into get()'s result.
# 0.5.0: holds, since none of the four compiles. This is a regression from 03ac60f3. Shows every time. The control uses map[key].
# Cause of 1 to 3: EntryIterator::operator* (include/farheap/detail/map_parts.hpp) gives a prvalue, and elements_view then
# returns a copy that is not constant. It is also the cause of loop-over-a-maps-keys-view-reads-freed-memory.
# Cause of 4: get() returns a constant optional, whose `*` gives `const T&&`, to which `auto&` binds.
# A fix to try: Return `const value_type&` from the iterator again. For 4, return a class derived from optional whose
# `*` and value() on an rvalue give a constant copy, which a reference or a range `for` keeps alive.
# seconds: 16
pool
wrong=
for form in $(triggered && echo 1 2 3 4 || echo 0); do
  builds prog "-DFORM=$form" || { ((form != 0)) || unclear "the control does not compile"; continue; }
  prog
  case $? in 0) ;; 10) wrong+=" $form" ;; *) unclear "form $form failed" ;; esac
done
[[ -z $wrong ]] || bug "these forms compile and give a wrong result:$wrong"
holds "each form is right, or does not compile"
