# An unfinished heap could be cloned

**How it shows.** A script backs up every ID in `heap list` while an import or a clone runs. It gets a heap or a file with only a part of the objects, and no error.

**Cause.** An export of 0.4 had to own the heap, and so the import's ownership kept it out. A reader needs none.

**Fix.** The leader gives no reader a heap with an unfinished name.

**Test.** `Clone.ThatIsUnfinishedCanBeNeitherClonedNorExported`
