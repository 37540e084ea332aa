add_executable(fault_test_owner main.cpp ../faults/table.cpp)
farheap_internal(fault_test_owner)
target_include_directories(fault_test_owner PRIVATE ..)
target_link_libraries(fault_test_owner PRIVATE farheap_chaos)
