farheap_test(protocol_test)
