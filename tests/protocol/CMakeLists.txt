farheap_test(protocol_test)
target_compile_definitions(protocol_test PRIVATE FARHEAP_VERSION="${PROJECT_VERSION}")
