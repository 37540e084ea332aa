# The short way in, on Debian 12. CMake does the real work: see docs/operating/install.md.
BUILD ?= build
CORES := $(shell nproc)
# A test keeps one core busy on average. The last quarter of the cores is for bursts.
TEST_JOBS ?= $(shell echo $$(( $(CORES) < 3 ? 2 : $(CORES) * 3 / 4 )))
CTEST = ctest --parallel $(TEST_JOBS) --output-on-failure --no-tests=error

.PHONY: build demo build-tests test quick clean

# Builds the library, and the programs into build/bin/.
build:
	@cmake -S . -B $(BUILD) -DFARHEAP_BUILD_TESTS=OFF $(CMAKE_FLAGS) || \
	  { echo "If a package is missing, run: scripts/install-packages build" >&2; exit 1; }
	cmake --build $(BUILD) --parallel $(CORES)

# Starts a pool, runs a small main job, kills and reattaches it, and cleans up.
demo:
	@scripts/install-packages build run
	$(MAKE) --no-print-directory build
	$(BUILD)/bin/farheap-bench demo

build-tests:
	@scripts/install-packages build run test
	cmake -S . -B $(BUILD) -DFARHEAP_BUILD_TESTS=ON $(CMAKE_FLAGS)
	cmake --build $(BUILD) --parallel $(CORES)

test: build-tests
	$(CTEST) --test-dir $(BUILD)

# For daily work: a build through ccache, and the tests that match ONLY or else all but the
# runs of farheap-bench and farheap-chaos.
quick:
	@scripts/install-packages quick
	$(MAKE) --no-print-directory build-tests BUILD=build-quick \
	  CMAKE_FLAGS="-G Ninja -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_CXX_COMPILER_LAUNCHER=ccache \
	    -DCMAKE_BUILD_TYPE=None -DCMAKE_CXX_FLAGS=-O1 \
	    -DCMAKE_COMPILE_WARNING_AS_ERROR=ON"
	$(CTEST) --test-dir build-quick $(if $(value ONLY),-R '$(value ONLY)',-E '^(Bench|Chaos)\.')

clean:
	rm -rf $(BUILD)
