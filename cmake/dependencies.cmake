# What the library itself links. Programs and tests find their own extras.
find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(Boost REQUIRED COMPONENTS context)
find_package(fmt REQUIRED)
find_package(OpenSSL 3 REQUIRED)

set(FARHEAP_DEPENDENCIES
    absl::flat_hash_map absl::flat_hash_set absl::inlined_vector absl::strings absl::time
    Boost::context fmt::fmt OpenSSL::SSL Threads::Threads isal csv ${CMAKE_DL_LIBS})

# The same libraries, as pkg-config names them.
set(FARHEAP_PKG_CONFIG_REQUIRES
    "absl_flat_hash_map absl_flat_hash_set absl_strings absl_time fmt libisal openssl")
set(FARHEAP_PKG_CONFIG_LIBS "-lboost_context -lcsv -ldl -pthread")
