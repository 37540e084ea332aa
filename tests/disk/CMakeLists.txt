farheap_test(disk_test farheap_sim farheap_launcher)
target_compile_definitions(disk_test PRIVATE FARHEAP_DISK_FIXTURES="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")
