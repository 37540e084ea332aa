farheap_test(containers_test COST 40 farheap_test_support)
if(FARHEAP_SANITIZE)
  target_compile_definitions(containers_test PRIVATE FARHEAP_SANITIZED)
endif()
