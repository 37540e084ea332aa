farheap_test(api_test COST 20 farheap_test_support farheap_bench)
