find_package(nlohmann_json REQUIRED)

farheap_sources(sources ${CMAKE_CURRENT_SOURCE_DIR})
add_library(farheap_launcher STATIC ${sources})
farheap_internal(farheap_launcher)
target_link_libraries(farheap_launcher PUBLIC farheap PRIVATE nlohmann_json::nlohmann_json)

# What programs other than `farheap` link, since they need that one built too.
add_library(farheap_cluster INTERFACE)
target_link_libraries(farheap_cluster INTERFACE farheap_launcher)
add_dependencies(farheap_cluster farheap_cli)
