add_executable(on-pool on_pool.cpp)
farheap_internal(on-pool)
target_link_libraries(on-pool PRIVATE farheap_cluster)
add_dependencies(on-pool farheap_cli)
