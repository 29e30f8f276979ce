PREFIX ?= /usr/local
# ON compiles a few files as one translation unit, with precompiled headers. Only OFF detects a missing #include.
UNITY ?= ON

PYTHON := /usr/bin/python3
CORE_COUNT := $(shell nproc)
RESULT_DIRECTORY := $(CURDIR)/build/test-results
SOURCE_DIRECTORIES := bench examples include python scripts src strategies tests
BUILD_PACKAGES := g++ ccache cmake ninja-build libboost1.81-dev libcli11-dev libfmt-dev libsodium-dev libtomlplusplus-dev \
  libprotozero-dev libxxhash-dev libzstd-dev nlohmann-json3-dev zlib1g-dev pybind11-dev python3-dev
# Debian's npm conflicts with other distributions of Node.js, which include their own.
TEST_PACKAGES := libgtest-dev clang-19 clang-format-19 clang-tidy-19 libclang-rt-19-dev llvm-19 flake8 mypy \
  python3-joblib python3-pip python3-pandas python3-pytest python3-pytest-xdist chromium dpkg-dev file gdb git iproute2 nftables spin strace tshark zstd \
  prometheus slurm-client systemd $(if $(shell command -v npm),,npm)
QUICK_TESTS := tests/test_source_layout.py tests/sanitizer/whole_runs.py tests/integration/python tests/integration/spec

# $(call run_ctest,BUILD_DIRECTORY)
run_ctest = GTEST_OUTPUT="xml:$(RESULT_DIRECTORY)/$(1)/" \
  ctest --test-dir $(1) --output-on-failure --no-tests=error --parallel $(CORE_COUNT)
CONFIGURE := cmake -S . -G Ninja -DCMAKE_UNITY_BUILD=$(UNITY) -DLOMOND_PRECOMPILE_HEADERS=$(UNITY)
CONFIGURE_WITH_CLANG := $(CONFIGURE) -DCMAKE_CXX_COMPILER=clang++-19
# With few cores, more stages at once would only starve the tests.
STAGE_JOB_COUNT := $(shell [ $(CORE_COUNT) -ge 8 ] && echo 5 || echo 2)

.PHONY: all configure install package wheel demo test test-dependencies test-programs test-cpp test-python test-quick lint \
  test-wheel sanitize sanitize-address sanitize-thread

all: configure
	cmake --build build

configure:
	@scripts/install_packages.sh $(BUILD_PACKAGES)
	$(CONFIGURE) -B build -DCMAKE_BUILD_TYPE=Release

install: all
	cmake --install build --prefix "$(PREFIX)"

package: all
	cmake --build build --target package

WHEEL_PYTHON ?= $(PYTHON)
wheel: configure
	cmake -DWHEEL_PYTHON="$$(command -v $(WHEEL_PYTHON))" build
	cmake --build build --target wheel

# WHEEL_PYTHON needs pip and pandas.
test-wheel: all wheel
	LOMOND_WHEEL_PYTHON="$$(command -v $(WHEEL_PYTHON))" $(PYTHON) -m pytest -q tests/integration/python -k test_wheel

# Exit status 1 is the expected result: the demo includes a defective strategy.
demo: all
	rm -rf demo-output
	build/lomond tape generate --messages 2000000 --instruments 200 --seed 1 --output build/demo.itch
	build/lomond run examples/demo.toml --output demo-output; test $$? -eq 1

# The Python tests often wait, so they start as early as possible, and the clang stages compile meanwhile at a low
# priority.
test:
	rm -rf "$(RESULT_DIRECTORY)"
	$(MAKE) --no-print-directory --jobs=$(STAGE_JOB_COUNT) --output-sync=line --keep-going \
	  test-python test-cpp lint sanitize; \
	  $(PYTHON) scripts/summarize_tests.py "$(RESULT_DIRECTORY)" --exit-status $$?

test-dependencies: configure
	@scripts/install_packages.sh $(TEST_PACKAGES)
	cd tests/conformance && npm install --prefer-offline

test-programs: test-dependencies
	cmake --build build --target all test_programs -- -k 0

test-cpp: test-programs
	$(call run_ctest,build)

test-python: test-programs
	$(PYTHON) -m pytest -q -n $(CORE_COUNT) --durations 15 --junitxml "$(RESULT_DIRECTORY)/pytest.xml"

# For use after a small change. It builds no simulation, and runs only short tests of the program.
test-quick: test-dependencies
	cmake --build build --target all unit_tests
	$(call run_ctest,build) --tests-regex _unit_test
	$(PYTHON) -m pytest -q -n $(CORE_COUNT) $(QUICK_TESTS)

# Delayed parsing skips the templates that a unit does not instantiate, which are most of each library header.
lint: test-dependencies
	find $(SOURCE_DIRECTORIES) -name '*.cpp' -o -name '*.h' | xargs clang-format-19 --dry-run --Werror
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy
	$(CONFIGURE_WITH_CLANG) -B build-lint -DLOMOND_PRECOMPILE_HEADERS=OFF -DLOMOND_MAX_UNIT_SIZE=1000
	nice -n 19 run-clang-tidy-19 -p build-lint -quiet -j $(CORE_COUNT) -extra-arg=-fdelayed-template-parsing \
	  -extra-arg=-Wno-delayed-template-parsing-in-cxx20

sanitize: sanitize-address sanitize-thread
sanitize-address sanitize-thread: export LOMOND_MAX_SEED_COUNT ?= 20

sanitize-address: test-dependencies
	$(CONFIGURE_WITH_CLANG) -B build-asan -DLOMOND_SANITIZERS=address,undefined
	nice -n 19 cmake --build build-asan --parallel $(CORE_COUNT) --target cpp_tests
	$(call run_ctest,build-asan)

sanitize-thread: test-dependencies
	$(CONFIGURE_WITH_CLANG) -B build-tsan -DLOMOND_SANITIZERS=thread
	nice -n 19 cmake --build build-tsan --parallel $(CORE_COUNT) --target threaded_tests lomond
	$(call run_ctest,build-tsan) --label-regex threaded
	LOMOND_BUILD_DIRECTORY=build-tsan $(PYTHON) -m pytest -q tests/sanitizer/whole_runs.py \
	  --junitxml "$(RESULT_DIRECTORY)/build-tsan/pytest.xml"
