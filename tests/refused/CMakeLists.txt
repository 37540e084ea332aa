# Each case of refused.cpp must fail to compile, with advice that names `Codec`.
foreach(case MAP_KEY MAP_VALUE PADDED_KEY CACHE_KEY VECTOR LIST MAKE ROOT NESTED)
  add_test(NAME Refused.${case}
           COMMAND ${CMAKE_CXX_COMPILER} -std=c++20 -fsyntax-only -D${case}
                   -I${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_SOURCE_DIR}/refused.cpp)
  set_tests_properties(Refused.${case} PROPERTIES TIMEOUT 600
                       PASS_REGULAR_EXPRESSION "error.*needs a (farheap::)?Codec")
endforeach()
