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
add_subdirectory(columns)
add_subdirectory(key_equality)
add_subdirectory(stored_types)

farheap_refuses("needs a (farheap::)?Codec" MAP_KEY MAP_VALUE PADDED_KEY CACHE_KEY VECTOR LIST MAKE
                ROOT NESTED)
farheap_refuses("iterators only read" ASSIGNED_THROUGH_ITERATOR ASSIGNED_LIST_COPY SCALED_COPY
                SORTED_BY_ITERATORS)
farheap_refuses("Slot<" SWAPPED_COPY QUALIFIED_SWAP_OF_COPY MAX_OF_INDEXED)
farheap_refuses("Read one field with x.load" LOOP_IN_POINTER LOOP_IN_FLAT_POINTER
                LOOP_IN_OPAQUE_POINTER LOOP_IN_WRITE_GUARD LOOP_IN_ELEMENT
                LOOP_IN_DEREFERENCED_ELEMENT LOOP_IN_POPPED FIELD_OF_POINTER FIELD_OF_READ_GUARD
                FIELD_OF_WRITE_GUARD)
farheap_refuses("(no match for .*operator|indirection requires)" LOOP_IN_DEREFERENCED_ITERATOR
                LOOP_IN_DEREFERENCED_ADAPTOR)
farheap_refuses("an iterator gives a copy" LOOP_IN_ITERATOR)
farheap_refuses("could outlast the iterator's copy" VIEW_OF_ITERATORS_COPY VIEW_OF_SET_KEY)
farheap_refuses("Write c.evict" EVICTED_THROUGH_INDEX)
farheap_refuses("would only point the view elsewhere" ASSIGNED_UNNAMED_GUARD)
farheap_refuses("NameTheGuardForAReference" REFERENCE_FROM_WRITE_GUARD)
farheap_refuses("could outlast the temporary guard" STRING_VIEW_FROM_GUARD SPAN_FROM_GUARD
                SPAN_FROM_WRITE_GUARD CONSTANT_SPAN_FROM_WRITE_GUARD SPAN_MADE_FROM_GUARD
                SPAN_DEDUCED_FROM_GUARD DATA_OF_GUARD ELEMENT_OF_WRITE_GUARD)
farheap_refuses("may point into a copy" VIEW_OF_SPANS VIEW_OF_VIEWS VIEW_OF_STRUCTS VIEW_OF_ITERATORS
                VIEW_OF_PRIVATE_VIEWS VIEW_OF_VIEWS_BESIDE_STRINGS VIEW_OF_PRIVATE_OPTIONALS)
farheap_refuses("call to .*sort_fn" TIED_PROJECTION BOUND_PROJECTION WRAPPED_PROJECTION)
farheap_refuses("is no reference" KEPT_ENTRY ASSIGNED_KEPT_ENTRY DECREMENTED_COPY ACCUMULATED_INTO)
farheap_refuses("CopyTheValueToUseItsMembers" VIEW_OF_AT)
farheap_refuses("gives a guard, not an iterator" FIND_AGAINST_END)
farheap_refuses("ends with this iterator" REFERENCE_FROM_FIND LOOP_IN_MAP_ITERATOR)
farheap_refuses("nodiscard" DISCARDED_OWNED)
farheap_refuses("ends in a zero" APPENDED_LITERAL LITERAL_IN_VECTOR LITERAL_IN_VALUE)
farheap_refuses("share.., which shares" COPIED_HANDLE CAPTURED_HANDLE ASSIGNED_HANDLE)
farheap_refuses("would swap the handles" SWAPPED_MAPS SWAPPED_VECTORS SWAPPED_LISTS)
