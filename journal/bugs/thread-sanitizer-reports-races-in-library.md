# ThreadSanitizer reports races in the ordinary library

**Found by** a model-run test of the installed release.

**How it showed.** A program with one thread and `-fsanitize=thread` put one key, and got reports of races inside farheap.

**Cause.** The sanitizer sees an uninstrumented library's `memcpy` and `new`, but not its atomics.

**Fix.** Such a program no longer compiles, and the error says how to build the library for the sanitizer.

**Test.** `tests/install/run`.

**Cost.** A second build of the library.

**Tried and failed.** These were only weighed. Suppressing farheap's frames, or ignoring its own threads, would quieten this program, but not one whose threads
hand data over through a container: those reports lie in the program's code. Annotating every lock would slow each hit.
