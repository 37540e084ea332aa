find_package(nlohmann_json REQUIRED)

farheap_sources(sources ${CMAKE_CURRENT_SOURCE_DIR})
add_library(farheap_inspect STATIC ${sources})
farheap_internal(farheap_inspect)
target_link_libraries(farheap_inspect PUBLIC farheap nlohmann_json::nlohmann_json)
