find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

# The parts, which the fault tests use too.
farheap_sources(sources check faults history workload)
add_library(farheap_chaos STATIC ${sources})
farheap_internal(farheap_chaos)
target_include_directories(farheap_chaos PUBLIC .)
target_link_libraries(farheap_chaos PUBLIC farheap_cluster farheap_server PRIVATE nlohmann_json::nlohmann_json)

add_executable(farheap-chaos main.cpp run.cpp)
farheap_internal(farheap-chaos)
target_link_libraries(farheap-chaos PRIVATE farheap_chaos farheap_server CLI11::CLI11)
