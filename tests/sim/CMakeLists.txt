find_package(CLI11 REQUIRED)
find_package(spdlog REQUIRED)

farheap_sources(sources ${CMAKE_CURRENT_SOURCE_DIR})
list(FILTER sources EXCLUDE REGEX "/main\\.cpp$|/hazards/")
add_library(farheap_sim STATIC ${sources})
farheap_internal(farheap_sim)
target_include_directories(farheap_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(farheap_sim PUBLIC farheap_server farheap_coordinator)

if(FARHEAP_SANITIZE MATCHES "thread")
  return() # A simulation has one thread.
endif()

add_library(farheap_sim_main OBJECT main.cpp)
farheap_internal(farheap_sim_main)
target_link_libraries(farheap_sim_main PUBLIC farheap_sim PRIVATE CLI11::CLI11 spdlog::spdlog)

add_executable(farheap-sim)
add_executable(farheap-sim-planted ${PROJECT_SOURCE_DIR}/tests/planted/planted_rules.cpp)
foreach(program farheap-sim farheap-sim-planted)
  farheap_internal(${program})
  target_link_libraries(${program} PRIVATE farheap_sim_main)
endforeach()

# A sanitizer makes a seed fifteen times slower.
set(seeds 250)
if(FARHEAP_SANITIZE)
  set(seeds 20)
endif()
foreach(first RANGE 1 1000 250)
  add_test(NAME Simulator.SeedsFrom${first} COMMAND farheap-sim --seed ${first} --seeds ${seeds})
endforeach()

math(EXPR full_pool_seeds "${seeds} / 5")
add_test(NAME Simulator.FullPool COMMAND farheap-sim --full-pool --seeds ${full_pool_seeds})

add_test(NAME Simulator.Disks COMMAND farheap-sim --disks --seeds ${seeds})
math(EXPR full_disk_seeds "${seeds} / 20")
add_test(NAME Simulator.FullPoolWithDisks COMMAND farheap-sim --disks --full-pool --seeds
                                                  ${full_disk_seeds})

math(EXPR slow_disk_seeds "${seeds} / 2")
add_test(NAME Simulator.SlowDisks COMMAND farheap-sim --disks --slow-disks --seeds
                                          ${slow_disk_seeds})

add_test(NAME Simulator.FailingStops COMMAND farheap-sim --disks --failing-stops --seeds
                                             ${full_pool_seeds})

math(EXPR clone_seeds "${seeds} / 2")
add_test(NAME Simulator.Clones COMMAND farheap-sim --clones --seeds ${clone_seeds})
add_test(NAME Simulator.ClonesWithDisks COMMAND farheap-sim --clones --disks --seeds ${clone_seeds})
add_test(NAME Simulator.ClonesInAFullPool COMMAND farheap-sim --clones --disks --full-pool --seeds
                                                  ${full_disk_seeds})

math(EXPR absence_seeds "${seeds} / 2")
add_test(NAME Simulator.Absences COMMAND farheap-sim --absences --seeds ${absence_seeds})
add_test(NAME Simulator.AbsencesWithDisks COMMAND farheap-sim --absences --disks --seeds
                                                  ${absence_seeds})

add_test(NAME Simulator.Publishes COMMAND farheap-sim --publishes --absences --seeds
                                          ${absence_seeds})
add_test(NAME Simulator.PublishesWithDisks COMMAND farheap-sim --publishes --disks --seeds
                                                   ${absence_seeds})

add_test(NAME Simulator.Racks COMMAND farheap-sim --racks --seeds ${absence_seeds})
add_test(NAME Simulator.RacksWithDisks COMMAND farheap-sim --racks --absences --disks --seeds
                                               ${absence_seeds})

add_test(NAME Simulator.Forgets COMMAND farheap-sim --forgets --absences --disks --seeds
                                        ${absence_seeds})
add_test(NAME Simulator.AcceptedLosses COMMAND farheap-sim --forgets --accepts-losses --absences
                                               --disks --seeds ${absence_seeds})

add_test(NAME Simulator.ForcedRecoveries COMMAND farheap-sim --forced-recoveries --seeds
                                                 ${absence_seeds})
add_test(NAME Simulator.ForcedRecoveriesWithDisks COMMAND farheap-sim --forced-recoveries --disks
                                                          --seeds ${absence_seeds})

add_test(NAME Simulator.Losses COMMAND farheap-sim --losses --seeds ${absence_seeds})
add_test(NAME Simulator.LossesWithDisks COMMAND farheap-sim --losses --disks --seeds
                                                ${absence_seeds})

foreach(with "" disks clones absences publishes)
  list(TRANSFORM with PREPEND "--" OUTPUT_VARIABLE flags)
  add_test(NAME Simulator.Flash${flags} COMMAND farheap-sim --flash ${flags} --seeds ${absence_seeds})
endforeach()
add_test(NAME Simulator.FlashInAFullPool COMMAND farheap-sim --flash --full-pool --disks --seeds
                                                 ${full_disk_seeds})

# The first violation of the first seed that fails must be a wrong read.
foreach(bug one-ack incomplete-read no-levelling)
  add_test(NAME Simulator.Catches.${bug}
           COMMAND farheap-sim-planted --trust-copies --seeds 1000 --most-failures 1)
  set_tests_properties(Simulator.Catches.${bug} PROPERTIES ENVIRONMENT FARHEAP_PLANTED_BUG=${bug}
                       PASS_REGULAR_EXPRESSION "seed [0-9]+: [ 0-9.]+ owner [0-9]+ read")
endforeach()
add_test(NAME Simulator.Catches.one-ack.InTheCopies COMMAND farheap-sim-planted --seeds 20)
set_tests_properties(
  Simulator.Catches.one-ack.InTheCopies PROPERTIES ENVIRONMENT FARHEAP_PLANTED_BUG=one-ack
                                                   PASS_REGULAR_EXPRESSION "lacks the saved write")

add_subdirectory(hazards)
