PREFIX ?= /usr/local
PYTHON := /usr/bin/python3
BUILD_PACKAGES := g++ cmake ninja-build libboost1.81-dev libcli11-dev libfmt-dev libsodium-dev libtomlplusplus-dev \
  libxxhash-dev libzstd-dev nlohmann-json3-dev zlib1g-dev pybind11-dev python3-dev
TEST_PACKAGES := libgtest-dev clang-19 clang-format-19 clang-tidy-19 libclang-rt-19-dev flake8 mypy python3-pandas \
  python3-pytest python3-pytest-xdist chromium dpkg-dev file gdb git iproute2 nftables spin tshark zstd

.PHONY: all configure demo install package test lint sanitize

all: configure
	cmake --build build

configure:
	@scripts/install_packages.sh $(BUILD_PACKAGES)
	@test -f build/build.ninja || cmake -S . -B build -G Ninja -DCMAKE_BUILD_TYPE=Release

install: all
	cmake --install build --prefix "$(PREFIX)"

package: all
	cmake --build build --target package

# Exit status 1 is the expected result: the demo includes a defective strategy.
demo: all
	rm -rf demo-output
	build/lomond tape generate --messages 2000000 --instruments 200 --seed 1 --output build/demo.itch
	build/lomond run examples/demo.toml --output demo-output; test $$? -eq 1

test: configure
	@scripts/install_packages.sh $(TEST_PACKAGES)
	cmake --build build --target all test_programs
	ctest --test-dir build --output-on-failure --parallel $$(nproc)
	$(PYTHON) -m pytest -q -n auto --dist loadfile
