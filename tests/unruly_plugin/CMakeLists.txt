add_library(unruly-agents MODULE plugin.cpp)
target_include_directories(unruly-agents PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_compile_features(unruly-agents PRIVATE cxx_std_20)
# A plug-in need not have type information, except for a sanitizer.
if(NOT FARHEAP_SANITIZE)
  target_compile_options(unruly-agents PRIVATE -fno-rtti)
endif()

add_library(agent-helper SHARED helper.cpp)
add_library(agent-with-helper MODULE with_helper.cpp)
target_include_directories(agent-with-helper PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_compile_features(agent-with-helper PRIVATE cxx_std_20)
target_link_libraries(agent-with-helper PRIVATE agent-helper)
set_target_properties(agent-with-helper PROPERTIES BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH "$ORIGIN")
