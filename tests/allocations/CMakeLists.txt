farheap_test(allocations_test COST 10 farheap_test_support)
if(FARHEAP_SANITIZE)
  target_compile_definitions(allocations_test PRIVATE FARHEAP_SANITIZED)
endif()
