find_package(GTest REQUIRED)

farheap_sources(sources ${CMAKE_CURRENT_SOURCE_DIR})
add_library(farheap_test_support STATIC ${sources})
farheap_internal(farheap_test_support)
target_include_directories(farheap_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(farheap_test_support PUBLIC farheap_cluster GTest::gtest)
