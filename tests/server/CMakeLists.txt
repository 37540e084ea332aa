farheap_test(server_test farheap_server farheap_cluster)
if(FARHEAP_SANITIZE)
  target_compile_definitions(server_test PRIVATE FARHEAP_SANITIZED)
endif()

add_test(NAME Server.PassesWithEverythingSpilled COMMAND server_test --gtest_filter=-*Flash*:ShortMemory.*)
set_tests_properties(Server.PassesWithEverythingSpilled PROPERTIES ENVIRONMENT FARHEAP_TEST_SPILLS=1
                                                                   TIMEOUT 900 COST 60)
