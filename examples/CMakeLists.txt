# Each file is one program that uses only the public API. CTest runs it on a pool of its own, and
# expects the output in its "// Prints:" line, which is a regular expression.
add_custom_target(examples)
file(GLOB examples CONFIGURE_DEPENDS *.cpp)
foreach(source ${examples})
  cmake_path(GET source STEM name)
  add_executable(example-${name} ${source})
  add_dependencies(examples example-${name})
  # A unity build would include the file, and GCC would then warn of it as of a header.
  set_target_properties(example-${name} PROPERTIES UNITY_BUILD OFF)
  target_link_libraries(example-${name} PRIVATE farheap::farheap)
  target_compile_options(example-${name} PRIVATE -Wall -Wextra -Wno-missing-field-initializers)

  file(STRINGS ${source} expected REGEX "^// Prints: ")
  string(REPLACE "// Prints: " "" expected "${expected}")
  add_test(NAME Example.${name} COMMAND on-pool $<TARGET_FILE:example-${name}>)
  set_tests_properties(Example.${name} PROPERTIES PASS_REGULAR_EXPRESSION "${expected}"
                       FAIL_REGULAR_EXPRESSION "on-pool: " TIMEOUT 600)
endforeach()

# Examples that need more than one file.
farheap_add_folders(*)
