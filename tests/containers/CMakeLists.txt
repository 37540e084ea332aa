farheap_test(containers_test COST 40 farheap_test_support)
# GCC 12 warns about the string inside an element's std::optional.
set_source_files_properties(standard_calls_test.cpp PROPERTIES COMPILE_OPTIONS
                            $<$<CXX_COMPILER_ID:GNU>:-Wno-error=maybe-uninitialized>)
