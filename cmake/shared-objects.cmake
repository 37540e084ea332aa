# Lets the static library be linked into a shared object. A program's linker turns the calls
# for thread_local variables back into loads; journal/deployments.md has what is left of their cost.
foreach(part farheap farheap_frame)
  set_target_properties(${part} PROPERTIES POSITION_INDEPENDENT_CODE ON)
  target_compile_options(${part} PRIVATE -fno-semantic-interposition)
  # With link-time optimization, GCC's link never ends. See journal/bugs/lto-link-never-ends.md.
  target_compile_options(${part} PRIVATE -fno-lto)
endforeach()

# The library's threads, and its handlers for fork and exit, must outlast a dlclose.
target_link_options(farheap INTERFACE LINKER:-z,nodelete)
