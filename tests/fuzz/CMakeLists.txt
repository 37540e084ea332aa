if(NOT FARHEAP_BUILD_FUZZERS)
  return()
endif()

# Each fuzzer is also a test: a fixed number of runs from a fixed seed, so that it repeats exactly.
add_custom_target(fuzzers)
farheap_sources(sources ${CMAKE_CURRENT_SOURCE_DIR})
foreach(source ${sources})
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  farheap_internal(${name})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE farheap_coordinator farheap_server -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
  add_test(NAME Fuzz.${name}
           COMMAND ${name} -seed=1 -runs=100000 -max_len=4096 -malloc_limit_mb=128 -timeout=60
                   -dict=${CMAKE_CURRENT_SOURCE_DIR}/words.dict -verbosity=0)
  set_tests_properties(Fuzz.${name} PROPERTIES LABELS fuzz TIMEOUT 600)
endforeach()
