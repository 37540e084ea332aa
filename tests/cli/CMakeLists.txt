find_package(nlohmann_json REQUIRED)
farheap_test(cli_test COST 15 farheap_coordinator farheap_inspect farheap_test_support
             nlohmann_json::nlohmann_json)
target_include_directories(cli_test PRIVATE ${PROJECT_SOURCE_DIR}/apps)
target_sources(cli_test PRIVATE ${PROJECT_SOURCE_DIR}/apps/farheap/abi.cpp
                                ${PROJECT_SOURCE_DIR}/apps/farheap/export_file.cpp)
target_compile_definitions(cli_test PRIVATE FARHEAP_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
