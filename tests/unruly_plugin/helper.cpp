// A library that a plug-in finds only through `$ORIGIN`.
extern "C" [[gnu::visibility("default")]] int farheap_test_helper() { return 1; }
