find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)

farheap_sources(sources ${CMAKE_CURRENT_SOURCE_DIR})
add_executable(farheap_cli ${sources})
farheap_internal(farheap_cli)
# Plug-in agents call back into the program.
set_target_properties(farheap_cli PROPERTIES OUTPUT_NAME farheap ENABLE_EXPORTS ON)
target_link_libraries(
  farheap_cli PRIVATE farheap_coordinator farheap_inspect farheap_launcher farheap_server
                      CLI11::CLI11 nlohmann_json::nlohmann_json spdlog::spdlog
                      tomlplusplus::tomlplusplus)
