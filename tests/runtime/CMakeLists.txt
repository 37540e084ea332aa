farheap_test(runtime_test)
