# Clear in group body erases map

**Found by** an independent, model-run test of groups and the ordered map.

**How it showed.** HashMap::clear() in a body is refused only if the map is small and wholly resident. One of 4,096
entries or more, or any map after a restart, is emptied at once and for good, though the body then throws.

**Cause**, with lines as in 0.3.0: Space::clear and Space::drop (src/runtime/heap/space_clear.cpp:31, 92) lack
check_outside_group, which only erase_each reaches.

**Fix.** `clear` throws `UsageError` in a body before it does anything, as other plain writes do. `write_if_local` gives
nothing there.

**Test.** `ClearAtAnySizeTest.IsRefusedInAGroupsBody`.

**Cost.** None.

**Tried and failed.** Nothing.
