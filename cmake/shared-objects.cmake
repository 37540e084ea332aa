# Lets the static library be linked into a shared object, at no cost to programs.
set_target_properties(farheap PROPERTIES POSITION_INDEPENDENT_CODE ON)
target_compile_options(farheap PRIVATE -fno-semantic-interposition)

# The general model makes each use of a thread_local a call. A program's linker removes the call,
# but not the saving of registers around it. This model's limit is that a shared object which is
# loaded by dlopen must fit its thread_locals in glibc's reserve.
if(NOT CMAKE_POSITION_INDEPENDENT_CODE)
  target_compile_options(farheap PRIVATE -ftls-model=initial-exec)
endif()

# The library's threads, and its handlers for fork and exit, must outlast a dlclose.
target_link_options(farheap INTERFACE LINKER:-z,nodelete)
