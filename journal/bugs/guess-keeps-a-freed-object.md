# A guess keeps an object that a group has freed

**Found by** a model-run reading of what a neighbour's reply can change.

**How it showed.** A group frees objects, and its program crashes. The next owner reads only the objects that were made beside those. Each freed one that a stream or a miss fetched along stayed until `Heap::collect`.
Streams did that in 0.4.0 too, and a test had put 200 objects between its chains to avoid it.

**Cause.** The pass that finishes such frees spares whatever comes from the pool, since the program may have kept its ID. It cannot tell a guess from a read.

**Fix.** No guess asks for an object that the pass may still free. Until the notes have been read, which is one round trip if there are none, that is any object of an earlier owner.
Hiding guesses from the pass would have been wrong: the program's own read would then be a hit, which the pass never sees.

**Test.** `NotedFreesAndGuessesTest`.
