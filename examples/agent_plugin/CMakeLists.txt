# A plug-in needs farheap's headers, and not its library.
add_library(grep-agent MODULE plugin.cpp)
target_include_directories(grep-agent
                           PRIVATE $<TARGET_PROPERTY:farheap::farheap,INTERFACE_INCLUDE_DIRECTORIES>)

add_executable(example-agent-plugin search.cpp)
target_link_libraries(example-agent-plugin PRIVATE farheap::farheap)
add_dependencies(examples grep-agent example-agent-plugin)
