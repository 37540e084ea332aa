# The C++ side of the Python package's tests, which tests/python/run runs.
add_executable(python-peer peer.cpp)
farheap_internal(python-peer)
target_link_libraries(python-peer PRIVATE farheap)
