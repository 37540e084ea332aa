# Read by find_package(farheap). The library is static, so its dependencies are found here too.
include(${CMAKE_CURRENT_LIST_DIR}/dependencies.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/farheap-targets.cmake)
