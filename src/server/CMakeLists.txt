find_package(spdlog REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_library(URING_LIBRARY uring REQUIRED)

farheap_sources(sources ${CMAKE_CURRENT_SOURCE_DIR})
# In a unit as large as their folder, GCC stops inlining even the smallest functions into the loops
# that read and write. See journal/cost-of-saving.md.
set_source_files_properties(replica/datagram_reads.cpp replica/shard_copy.cpp
                            replica/stream_writer.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
add_library(farheap_server STATIC ${sources})
farheap_internal(farheap_server)
target_link_libraries(farheap_server PUBLIC farheap PRIVATE spdlog::spdlog prometheus-cpp::pull
                                                            ${URING_LIBRARY})
