add_test(NAME Refused.WIDE_INTEGER_FIELD
         COMMAND ${CMAKE_CXX_COMPILER} -std=gnu++20 -fsyntax-only -DWIDE_INTEGER_FIELD
                 -I${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_SOURCE_DIR}/refused.cpp)
set_tests_properties(Refused.WIDE_INTEGER_FIELD PROPERTIES TIMEOUT 600
                     PASS_REGULAR_EXPRESSION "error.*at most 64 bits")
