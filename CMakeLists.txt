cmake_minimum_required(VERSION 3.25)
project(farheap VERSION 0.8.0 LANGUAGES C CXX
        DESCRIPTION "Far memory for C++: a heap many times the size of RAM")

option(FARHEAP_BUILD_APPS "Build the servers and tools" ${PROJECT_IS_TOP_LEVEL})
option(FARHEAP_BUILD_TESTS "Build the tests and examples" ${PROJECT_IS_TOP_LEVEL})
option(FARHEAP_BUILD_PYTHON "Build the Python extension, as `pip install` does" OFF)
option(FARHEAP_BUILD_FUZZERS "Build the fuzzers, which need Clang" OFF)
option(FARHEAP_INSTALL "Add the install rules" ${PROJECT_IS_TOP_LEVEL})
option(FARHEAP_USE_IPSEC_MB "Take AES-GCM from Intel's ipsec-mb, where it is installed" ON)
set(FARHEAP_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")

if(FARHEAP_SANITIZE)
  add_compile_options(-O1 -g1 -fno-omit-frame-pointer -fsanitize=${FARHEAP_SANITIZE}
                      -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${FARHEAP_SANITIZE})
elseif(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
if(NOT PROJECT_IS_TOP_LEVEL OR NOT CMAKE_CXX_STANDARD)
  set(CMAKE_CXX_STANDARD 20)
endif()
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

if(NOT DEFINED CMAKE_UNITY_BUILD)
  set(CMAKE_UNITY_BUILD ON) # Each folder compiles as one unit. See journal/build-time.md.
endif()

include(cmake/dependencies.cmake)
# It is only headers, so a program that links the installed library does not need it.
find_path(PROTOZERO_INCLUDE_DIR protozero/pbf_reader.hpp REQUIRED)
include(cmake/targets.cmake)

# The library that programs link.
farheap_sources(sources src/base src/transport src/protocol src/agents src/client src/runtime
                src/containers)
# Tests plant bugs by linking their own version of this file, so it must stay an object of its own.
set_source_files_properties(src/protocol/safety_rules.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(src/agents/column_checksum.cpp PROPERTIES COMPILE_OPTIONS -mavx2
                              SKIP_UNITY_BUILD_INCLUSION ON)
endif()
add_library(farheap STATIC ${sources})
add_library(farheap::farheap ALIAS farheap)
target_include_directories(farheap PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_compile_features(farheap PUBLIC cxx_std_20)
if(FARHEAP_SANITIZE MATCHES "thread")
  set(tsan_flag -DFARHEAP_BUILT_FOR_TSAN)
  add_compile_definitions(FARHEAP_BUILT_FOR_TSAN)
  target_compile_definitions(farheap INTERFACE FARHEAP_BUILT_FOR_TSAN)
endif()
farheap_internal(farheap)

# Dataframes. They go into the same archive, so a program links one library either way.
farheap_sources(sources src/frame)
add_library(farheap_frame OBJECT ${sources})
target_include_directories(farheap_frame PRIVATE include)
farheap_internal(farheap_frame)
target_sources(farheap PRIVATE $<TARGET_OBJECTS:farheap_frame>)

include(cmake/shared-objects.cmake)
include(cmake/ipsec-mb.cmake)

if(FARHEAP_BUILD_APPS)
  farheap_add_folders(src/server src/coordinator src/cluster src/inspect apps/*)
endif()
if(FARHEAP_BUILD_PYTHON)
  add_subdirectory(python)
endif()
if(FARHEAP_BUILD_TESTS)
  enable_testing()
  farheap_add_folders(tests/* examples)
endif()
if(FARHEAP_INSTALL)
  include(cmake/install.cmake)
endif()
