# A build with link-time optimization never ended

**How it shows.** A project builds farheap from source with GCC and `CMAKE_INTERPROCEDURAL_OPTIMIZATION` or `-flto`. We stopped one such build after 15 minutes, and the link of the `farheap` program after nearly four.

**Cause.** Probably the hot paths' `[[gnu::flatten]]`. GCC inlines everything below such a function that it can see, and only the end of a file stops it. We did not isolate that.

**Fix.** The library's own files are compiled with `-fno-lto`. A program's files can still have it. With profile guidance, it had gained 0.4.0's main job 2%.

**Test.** None in CI, since it needs a whole build of its own. It was checked once, by building `farheap_cli` with that option.
