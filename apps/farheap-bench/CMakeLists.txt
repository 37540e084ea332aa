find_package(CLI11 REQUIRED)
find_package(CURL REQUIRED)
find_package(LibLZMA REQUIRED)
find_package(nlohmann_json REQUIRED)

# What scenarios share, and tests can link.
farheap_sources(shared harness job)
add_library(farheap_bench STATIC ${shared})
farheap_internal(farheap_bench)
target_include_directories(farheap_bench PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(farheap_bench PUBLIC farheap farheap_cluster
                      PRIVATE nlohmann_json::nlohmann_json)
# For harness/wire_packets.cpp.
foreach(call send sendmsg sendmmsg recv recvmsg recvmmsg)
  target_link_options(farheap_bench INTERFACE LINKER:--wrap=${call},--undefined=__wrap_${call})
endforeach()

# Each scenario registers itself, so a new one is just a new file under scenarios/.
farheap_sources(scenarios scenarios)
add_executable(farheap-bench main.cpp ${scenarios})
farheap_internal(farheap-bench)
target_link_libraries(farheap-bench PRIVATE farheap_bench farheap_server CLI11::CLI11 CURL::libcurl
                      LibLZMA::LibLZMA
                      nlohmann_json::nlohmann_json)
