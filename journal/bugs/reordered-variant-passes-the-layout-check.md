# A reordered variant passed the layout check

**Found by.** An independent, model-run test of backups and stored types.

**How it showed.** `variant<Buy, Sell>` became `variant<Sell, Buy>`, and each stored Buy read as a Sell.

**Cause.** Plain structs were compared by their fields alone, and alternatives have no field names.

**Fix.** Where parts have no names, their types' names are compared. No two may change places, in a variant,
pair, tuple or nameless aggregate. An alternative may not get a new name, except in a migration. A view that a
root has admitted before stays admitted.

**Test.** `LayoutTest.TellsAlternativesAndElementsApartByTheirTypesNames`.

**Cost.** Renaming the type of an alternative needs `migrate_root`.

**Tried and failed.** Nothing else.
