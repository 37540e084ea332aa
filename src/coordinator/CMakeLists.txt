find_package(CURL REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_package(spdlog REQUIRED)

farheap_sources(sources ${CMAKE_CURRENT_SOURCE_DIR})
add_library(farheap_coordinator STATIC ${sources})
farheap_internal(farheap_coordinator)
target_link_libraries(
  farheap_coordinator
  PUBLIC farheap
  PRIVATE CURL::libcurl nlohmann_json::nlohmann_json prometheus-cpp::pull spdlog::spdlog)
