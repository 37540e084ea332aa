find_package(Python 3.10 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 REQUIRED CONFIG)

if(NOT TARGET farheap_inspect)
  add_subdirectory(../src/inspect inspect)
endif()
set_target_properties(farheap_inspect PROPERTIES POSITION_INDEPENDENT_CODE ON)

farheap_sources(sources ${CMAKE_CURRENT_SOURCE_DIR}/src)
pybind11_add_module(farheap_python NO_EXTRAS ${sources})
farheap_internal(farheap_python)
set_target_properties(farheap_python PROPERTIES OUTPUT_NAME _core)
target_compile_definitions(farheap_python PRIVATE FARHEAP_VERSION="${PROJECT_VERSION}")
target_link_libraries(farheap_python PRIVATE farheap_inspect)
# Other extensions bring their own Abseil and fmt.
target_link_options(farheap_python PRIVATE LINKER:--exclude-libs,ALL)
install(TARGETS farheap_python DESTINATION farheap)
