find_package(nlohmann_json REQUIRED)
find_program(FARHEAP_PYTHON python3 PATHS /usr/bin NO_DEFAULT_PATH DOC "A Python that has pandas")

farheap_test(frame_test COST 15 farheap_test_support farheap_bench nlohmann_json::nlohmann_json)
target_include_directories(frame_test PRIVATE ${PROJECT_SOURCE_DIR}/examples)
add_dependencies(frame_test unruly-agents agent-with-helper grep-agent example-agent-plugin)
target_compile_definitions(
  frame_test
  PRIVATE FARHEAP_PYTHON="${FARHEAP_PYTHON}"
          FARHEAP_PANDAS_SCRIPT="${CMAKE_CURRENT_SOURCE_DIR}/pandas_answers.py"
          FARHEAP_CSV_SAMPLES="${CMAKE_CURRENT_SOURCE_DIR}/csv_samples"
          FARHEAP_RELEASED_FRAME="${CMAKE_CURRENT_SOURCE_DIR}/frame-0.1.0.bin"
          FARHEAP_GREP_PLUGIN="$<TARGET_FILE:grep-agent>"
          FARHEAP_UNRULY_PLUGIN="$<TARGET_FILE:unruly-agents>"
          FARHEAP_PLUGIN_WITH_HELPER="$<TARGET_FILE:agent-with-helper>"
          FARHEAP_PLUGIN_HELPER="$<TARGET_FILE:agent-helper>"
          FARHEAP_GREP_EXAMPLE="$<TARGET_FILE:example-agent-plugin>")

add_executable(frame-fast-math fast_math.cc)
target_compile_options(frame-fast-math PRIVATE -O0 -ffinite-math-only -w)
target_link_libraries(frame-fast-math PRIVATE farheap)
add_dependencies(frame_test frame-fast-math)
add_test(NAME FastMathProgram.ImportsNanAsNull COMMAND frame-fast-math)
