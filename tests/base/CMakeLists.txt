farheap_test(base_test)
