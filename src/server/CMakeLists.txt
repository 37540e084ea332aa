find_package(spdlog REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_library(URING_LIBRARY uring REQUIRED)

farheap_sources(sources ${CMAKE_CURRENT_SOURCE_DIR})
add_library(farheap_server STATIC ${sources})
farheap_internal(farheap_server)
target_link_libraries(farheap_server PUBLIC farheap PRIVATE spdlog::spdlog prometheus-cpp::pull
                                                            ${URING_LIBRARY})
