# Each case of refused.cpp must fail to compile, with this advice.
function(farheap_refuses advice)
  foreach(case ${ARGN})
    add_test(NAME Refused.${case}
             COMMAND ${CMAKE_CXX_COMPILER} -std=c++20 -S -o /dev/null -D${case}
                     -I${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_SOURCE_DIR}/refused.cpp)
    set_tests_properties(Refused.${case} PROPERTIES TIMEOUT 600
                         PASS_REGULAR_EXPRESSION "error.*${advice}")
  endforeach()
endfunction()
add_subdirectory(key_equality)
add_subdirectory(stored_types)

farheap_refuses("needs a (farheap::)?Codec" MAP_KEY MAP_VALUE PADDED_KEY CACHE_KEY VECTOR LIST MAKE
                ROOT NESTED)
farheap_refuses("is no copy" ASSIGNED_VECTOR_COPY ASSIGNED_LIST_COPY SCALED_COPY
                DECREMENTED_COPY SWAPPED_COPY QUALIFIED_SWAP_OF_COPY ACCUMULATED_INTO MAX_OF_INDEXED)
farheap_refuses("Read one field with x.load" LOOP_IN_POINTER LOOP_IN_FLAT_POINTER
                LOOP_IN_OPAQUE_POINTER LOOP_IN_WRITE_GUARD LOOP_IN_ELEMENT
                LOOP_IN_DEREFERENCED_ELEMENT LOOP_IN_ITERATOR LOOP_IN_MAP_ITERATOR LOOP_IN_POPPED
                LOOP_IN_DEREFERENCED_ITERATOR LOOP_IN_DEREFERENCED_ADAPTOR)
farheap_refuses("NameTheGuardForAReference" REFERENCE_FROM_WRITE_GUARD)
farheap_refuses("could outlast the temporary guard" STRING_VIEW_FROM_GUARD SPAN_FROM_GUARD
                SPAN_FROM_WRITE_GUARD CONSTANT_SPAN_FROM_WRITE_GUARD SPAN_MADE_FROM_GUARD
                SPAN_DEDUCED_FROM_GUARD)
farheap_refuses("may point into a copy" VIEW_OF_SPANS VIEW_OF_VIEWS VIEW_OF_STRUCTS VIEW_OF_ITERATORS
                TIED_PROJECTION REFERENCE_PROJECTION BOUND_PROJECTION WRAPPED_PROJECTION
                TRANSFORMED_REFERENCE GENERIC_VIEW_PROJECTION GENERIC_REFERENCE_PROJECTION
                GENERIC_TRANSFORMED_REFERENCE)
farheap_refuses("is no reference" KEPT_ENTRY ASSIGNED_KEPT_ENTRY)
farheap_refuses("CopyTheValueToUseItsMembers" VIEW_OF_AT)
farheap_refuses("gives a guard, not an iterator" FIND_AGAINST_END)
farheap_refuses("ends with this iterator" REFERENCE_FROM_FIND)
farheap_refuses("ends in a zero" APPENDED_LITERAL)
