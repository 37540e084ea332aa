# The short way in, on Debian 12. CMake does the real work: see docs/install.md.
BUILD ?= build
CORES := $(shell nproc)
# A test may start a whole pool of polling processes, so each one gets four cores.
TEST_JOBS ?= $(shell echo $$(( ($(CORES) + 3) / 4 )))

.PHONY: build demo test clean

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

test:
	@scripts/install-packages build run test
	cmake -S . -B $(BUILD) -DFARHEAP_BUILD_TESTS=ON $(CMAKE_FLAGS)
	cmake --build $(BUILD) --parallel $(CORES)
	ctest --test-dir $(BUILD) --parallel $(TEST_JOBS) --output-on-failure --no-tests=error

clean:
	rm -rf $(BUILD)
