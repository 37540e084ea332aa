# Failed migration empties the objects that the root owns

**Found by** an independent, model-run test on the way to 0.8. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A migration's conversion takes a field with `exchange` out of an object that the old root owns, and then throws. The old root has lost that field's object. Copy the field instead.

**Promise.** TYPE-5. migrate.hpp: "`convert` cannot free what that points to, or take its owning fields".
A map's values own documents through a UniqueField, and each document owns its text. The conversion moves each text into a new
document with exchange(), and is cut short half way. The root is old again, and half of its flushed documents have no text.

**Cause.** Layout::points_to_owners counts only a plain Ptr that leads to owning fields, and Catalog::convert returns early for a
root with no plain pointers. So check_objects_may_disown refuses nothing behind a UniqueField or a SharedField.
The control's root holds a Ptr, where the move is refused and the conversion copies instead.

**A fix to try.** Count every far pointer whose target has owning fields.

**Fix.** None yet.

**Test.** `tests/known_bugs/failed-migration-empties-the-objects-that-the-root-owns`, which is expected to fail.
