if(FARHEAP_SANITIZE MATCHES "thread")
  return() # Its threads run one at a time.
endif()

find_package(CLI11 REQUIRED)

farheap_sources(sources ${CMAKE_CURRENT_SOURCE_DIR})
add_executable(farheap-program-sim ${sources})
farheap_internal(farheap-program-sim)
target_link_libraries(farheap-program-sim PRIVATE farheap_sim CLI11::CLI11)

# The library is linked as it is released. Each call that system_calls.cpp wraps goes there instead,
# and the definitions in stand_ins.cpp come first, so they take the place of the library's.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS machine/system_calls.cpp)
file(READ machine/system_calls.cpp wrappers)
string(REGEX MATCHALL "\nWRAPS\\([A-Za-z0-9_]+," wrappers "${wrappers}")
list(TRANSFORM wrappers REPLACE "\nWRAPS\\((.+)," "LINKER:--wrap=\\1")
target_link_options(farheap-program-sim PRIVATE ${wrappers} LINKER:--allow-multiple-definition)

# A sanitizer makes a seed ten times slower.
set(seeds 100)
if(FARHEAP_SANITIZE)
  set(seeds 10)
  target_compile_definitions(farheap-program-sim PRIVATE FARHEAP_SANITIZED)
endif()
# Linked statically, a sanitizer would have its own calls wrapped too.
if(FARHEAP_SANITIZE AND CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  execute_process(COMMAND ${CMAKE_CXX_COMPILER}
                          -print-file-name=libclang_rt.asan-${CMAKE_SYSTEM_PROCESSOR}.so
                  OUTPUT_VARIABLE runtime)
  cmake_path(GET runtime PARENT_PATH runtime_folder)
  target_link_options(farheap-program-sim PRIVATE -shared-libsan LINKER:-rpath,${runtime_folder})
endif()
foreach(first RANGE 1 700 100)
  add_test(NAME ProgramSimulator.SeedsFrom${first}
           COMMAND farheap-program-sim --seed ${first} --seeds ${seeds})
  set_tests_properties(ProgramSimulator.SeedsFrom${first} PROPERTIES COST 60)
endforeach()

add_test(NAME ProgramSimulator.EventLoops COMMAND farheap-program-sim --mix loop --seeds ${seeds})
set_tests_properties(ProgramSimulator.EventLoops PROPERTIES COST 60)

math(EXPR disk_seeds "${seeds} / 4")
add_test(NAME ProgramSimulator.Disks COMMAND farheap-program-sim --disks --seeds ${disk_seeds})
add_test(NAME ProgramSimulator.Handovers
         COMMAND farheap-program-sim --handovers --seeds ${disk_seeds})
add_test(NAME ProgramSimulator.Closes COMMAND farheap-program-sim --closes --seeds ${disk_seeds})
add_test(NAME ProgramSimulator.Exits COMMAND farheap-program-sim --exits --seeds ${disk_seeds})
add_test(NAME ProgramSimulator.Migrations
         COMMAND farheap-program-sim --migrations --seeds ${disk_seeds})
if(NOT FARHEAP_SANITIZE)
  add_test(NAME ProgramSimulator.Storms COMMAND farheap-program-sim --storms --seeds 4)
endif()
add_test(NAME ProgramSimulator.KeyOrder
         COMMAND farheap-program-sim --mix key-order --seeds ${disk_seeds})
add_test(NAME ProgramSimulator.Chains COMMAND farheap-program-sim --mix chains --seeds ${seeds})
add_test(NAME ProgramSimulator.IndexedRecords
         COMMAND farheap-program-sim --mix indexed-records --seeds ${seeds})
add_test(NAME ProgramSimulator.DroppedCalls
         COMMAND farheap-program-sim --mix dropped-calls --handovers --closes --exits --seeds
                 ${disk_seeds})

math(EXPR replayed_seeds "${seeds} / 3")
add_test(NAME ProgramSimulator.ASeedGivesOneHistory
         COMMAND farheap-program-sim --seed 1001 --seeds ${replayed_seeds} --twice)
