add_library(unruly-agents MODULE plugin.cpp)
target_include_directories(unruly-agents PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_compile_features(unruly-agents PRIVATE cxx_std_20)
# A plug-in need not have type information, except for a sanitizer.
if(NOT FARHEAP_SANITIZE)
  target_compile_options(unruly-agents PRIVATE -fno-rtti)
endif()
