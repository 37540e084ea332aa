# Failed migration empties the objects that the root owns

**Found by** an independent, model-run test on the way to 0.8. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A migration's conversion takes a field with `exchange` out of an object that the old root owns, and then throws. The old root has lost that field's object.

**Promise.** TYPE-5. migrate.hpp: "`convert` cannot free what that points to, or take its owning fields".
A map's values own documents through a UniqueField, and each document owns its text. The conversion moves each text into a new
document with exchange(), and is cut short half way. The root is old again, and half of its flushed documents have no text.

**Cause.** Layout::points_to_owners counts only a plain Ptr that leads to owning fields, and Catalog::convert returns early for a
root with no plain pointers. So check_objects_may_disown refuses nothing behind a UniqueField or a SharedField.
The control's root holds a Ptr, where the move is refused and the conversion copies instead.

**Fix.** Every far pointer whose target has owning fields counts, so [the rule for objects behind a `Ptr`](failed-migration-empties-the-objects-behind-pointers.md) holds for owned ones too. The conversion stores a copy of the field. That is carried over when the old root and its objects are freed, so nothing is left in doubt.

**Test.** `MigratedPointersTest.SoForTheObjectsThatARootOwns`, for unique and shared fields. It fails without the fix.

**Cost.** A conversion that took such fields now throws `UsageError`, and must copy them. The refusal also meets other threads' unrelated objects while it runs.

**What it leaves,** by reading. An object that the root owns in another heap is not protected.
