farheap_test(chaos_test farheap_chaos)

function(farheap_chaos_test name)
  add_test(NAME Chaos.${name}HasNoViolation COMMAND farheap-chaos ${ARGN})
  set_tests_properties(Chaos.${name}HasNoViolation PROPERTIES TIMEOUT 600)
endfunction()
farheap_chaos_test(ShortRun --seed 2 --seconds 15 --rate 3000)

set(brief --seed 3 --seconds 1 --rate 2000 --clients 1 --only map)
farheap_chaos_test(Fork ${brief} --scenario fork)
farheap_chaos_test(Takeovers ${brief} --scenario takeovers)
farheap_chaos_test(Handovers --seed 3 --seconds 1 --rate 2000 --clients 1 --only visits --scenario
                   handovers)
farheap_chaos_test(SilentOwner ${brief} --scenario silent-owner)
farheap_chaos_test(Clone ${brief} --scenario clone)
farheap_chaos_test(Readers --seed 4 --seconds 12 --rate 1000 --clients 1 --only map --readers 3)
farheap_chaos_test(Exit ${brief} --scenario exit)
farheap_chaos_test(Backup ${brief} --scenario backup)
farheap_chaos_test(NarrowPath ${brief} --scenario narrow-path)
farheap_chaos_test(SleepThroughAttach ${brief} --scenario sleep-through-attach --servers 3)
farheap_chaos_test(ReadThroughRepair ${brief} --scenario read-through-repair --servers 3
                   --bulk 64MiB --bulk-rate 20000 --bulk-threads 1)
farheap_chaos_test(StopServers ${brief} --scenario stop-servers)
farheap_chaos_test(RestartWhenFull ${brief} --scenario restart-when-full --capacity 32MiB)
farheap_chaos_test(LargeObjects ${brief} --scenario large-objects --capacity 128MiB)
farheap_chaos_test(Blackout --seed 3 --seconds 1 --rate 2000 --clients 1 --only groups --disk
                   --scenario blackout)
farheap_chaos_test(OldDisk ${brief} --disk --scenario old-disk)
farheap_chaos_test(SlowDisks ${brief} --disk --scenario slow-disks)
farheap_chaos_test(Flash --seed 2 --seconds 15 --rate 3000 --flash)
farheap_chaos_test(FullFlash ${brief} --flash --flash-file-size 1MiB --scenario lose-leading-copy --bulk
                   16MiB --bulk-rate 20000 --bulk-threads 1)
farheap_chaos_test(FlashBackup ${brief} --flash --scenario backup)
farheap_chaos_test(FlashBlackout ${brief} --flash --disk --scenario blackout)
farheap_chaos_test(LoseTwo --seed 2 --seconds 1 --rate 2000 --servers 3 --only map --lose-two)
farheap_chaos_test(LoseTwoOfACache --seed 2 --seconds 1 --rate 2000 --servers 3 --only cache --lose-two)
farheap_chaos_test(Bulk ${brief} --scenario lose-leading-copy --bulk 16MiB --bulk-rate 20000
                   --bulk-threads 1)

# Both programs again, in bin/planted/, with safety rules that FARHEAP_PLANTED_BUG can break.
foreach(package CLI11 nlohmann_json spdlog tomlplusplus)
  find_package(${package} REQUIRED)
endforeach()
add_library(chaos_planted_rules OBJECT ../planted/planted_rules.cpp)
farheap_internal(chaos_planted_rules)
target_link_libraries(chaos_planted_rules PRIVATE farheap)
function(farheap_planted target name)
  add_executable(planted_${target} $<TARGET_OBJECTS:${target}>)
  target_link_libraries(planted_${target} PRIVATE chaos_planted_rules
                                                  $<TARGET_PROPERTY:${target},LINK_LIBRARIES>)
  set_target_properties(
    planted_${target} PROPERTIES LINKER_LANGUAGE CXX OUTPUT_NAME ${name}
                                 RUNTIME_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/planted)
endfunction()
farheap_planted(farheap_cli farheap)
farheap_planted(farheap-chaos farheap-chaos)
add_dependencies(planted_farheap-chaos planted_farheap_cli)

function(farheap_catches bug scenario)
  add_test(NAME Chaos.Catches.${bug} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/catches
                                             $<TARGET_FILE:planted_farheap-chaos> ${bug} ${scenario})
  set_tests_properties(Chaos.Catches.${bug} PROPERTIES TIMEOUT 600)
endfunction()
farheap_catches(one-ack lose-leading-copy)
farheap_catches(incomplete-read stalled-repair)
farheap_catches(no-levelling fail-over-after-attach)

farheap_chaos_test(Clears --seed 3 --seconds 1 --rate 2000 --only clears --scenario crash-loop)
farheap_chaos_test(Collect --seed 3 --seconds 1 --rate 2000 --only pointers --scenario collect)

foreach(container groups tree)
  farheap_chaos_test(Crashes.${container} --seed 3 --seconds 1 --servers 3 --only ${container}
                     --scenario lose-leading-copy)
  add_test(NAME Chaos.Catches.no-journal.${container}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/catches $<TARGET_FILE:planted_farheap-chaos>
                   no-journal lose-leading-copy ${container} "torn_value|lost_save|dangling_pointer")
  set_tests_properties(Chaos.Catches.no-journal.${container} PROPERTIES TIMEOUT 600)
endforeach()

get_directory_property(runs TESTS)
set_tests_properties(${runs} PROPERTIES COST 60)
