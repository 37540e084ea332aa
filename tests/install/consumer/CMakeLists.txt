# A program outside farheap's tree, which gets the library in one of three ways.
cmake_minimum_required(VERSION 3.25)
project(visits LANGUAGES CXX)

if(FARHEAP_GIT_URL)
  include(FetchContent)
  FetchContent_Declare(farheap GIT_REPOSITORY ${FARHEAP_GIT_URL} GIT_TAG main)
  FetchContent_MakeAvailable(farheap)
elseif(FARHEAP_FOLDER)
  add_subdirectory(${FARHEAP_FOLDER} _deps/farheap-build)
else()
  find_package(farheap 0.1 REQUIRED)
endif()

add_executable(visits visits.cpp)
target_link_libraries(visits PRIVATE farheap::farheap)

# The same program as a shared object, and a host that knows nothing of farheap.
add_library(visits_module MODULE visits.cpp)
target_link_libraries(visits_module PRIVATE farheap::farheap)
add_executable(host host.cpp)
target_compile_definitions(host PRIVATE MODULE="$<TARGET_FILE:visits_module>")
