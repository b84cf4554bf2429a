# make             builds Keyspan and the imaging example into build/bin
# make demo        runs the imaging job on 8 local nodes and on the bare kernel, and compares the images
# make deb         builds the Debian package, in build/; so do make rpm and make tarball for theirs
# make install     installs under PREFIX (/usr/local), with settings in /etc/keyspan
# make everything  also builds the tests and benchmarks
# make check       runs the quickest broad tests, in about two minutes
# make test        runs the tests (TESTS=REGEX picks some)
# make release-check  tries the packages on other distributions' libraries, boots other kernels, and lints each file alone
# make sanitize    runs tests and fuzzers under ASan, UBSan and TSan (make fuzz: the part that CI runs)
# make lint        checks format, clang-tidy, Python types and shell scripts
# make deps        installs the Debian packages for the tests and checks; each target installs its own when it must

BUILD ?= build
PREFIX ?= /usr/local
CORES := $(shell nproc)

# A compiler may take 1 GB.
JOBS ?= $(shell awk '/^MemAvailable/ { n = int($$2 / 1000000); print (n < 1 ? 1 : n < $(CORES) ? n : $(CORES)) }' /proc/meminfo)

# $(call need,LIST...) installs what is missing of those lists in packaging/deps.
need = @packaging/install-deps $(1:%=packaging/deps/%.txt)
PROGRAMS := keyspan keyspand keyspan_shim imaging

export KEYSPAN_BUILD := $(abspath $(BUILD))
CONFIGURE := cmake -S . -B $(BUILD) -G Ninja --log-level=WARNING -DKEYSPAN_AGENT=optimised $(CMAKE_OPTIONS)

.PHONY: programs demo deb rpm tarball install everything check test release-check sanitize fuzz lint deps clean
.NOTPARALLEL:

programs:
	$(call need,build)
	$(CONFIGURE)
	cmake --build $(BUILD) -j $(JOBS) --target $(PROGRAMS)

demo: programs
	tools/demo

# CMake makes folders under the umask, and every user must be able to enter them.
PACK := umask 022 && cd $(BUILD) && cpack -G

deb: programs
	$(PACK) DEB

rpm: programs
	$(call need,rpm)
	$(PACK) RPM

tarball: programs
	$(PACK) TGZ

install: programs
	umask 022 && cmake --install $(BUILD) --prefix $(PREFIX)

everything:
	$(call need,build test)
	$(CONFIGURE)
	cmake --build $(BUILD) -j $(JOBS) $(if $(TARGETS),--target $(TARGETS))

check: TESTS = ^(unit|sim|conformance|differential|history|upgrade|manual)
check: test

test: everything
	ctest --test-dir $(BUILD) -j $(CORES) --output-on-failure --no-tests=error $(if $(TESTS),-R '$(TESTS)')

release-check: everything
	$(call need,rpm release)
	/usr/bin/python3 -B -m pytest -v tests/release
	KEYSPAN_HEAVY=1 /usr/bin/python3 -B -m pytest -v tests/known
	$(MAKE) lint BUILD=$(BUILD)-apart CMAKE_OPTIONS=-DKEYSPAN_JOINED=OFF

sanitize:
	$(call need,sanitize)
	tools/sanitize address
	tools/sanitize thread

fuzz:
	$(call need,sanitize)
	tools/sanitize address quick

lint:
	$(call need,build test lint)
	$(CONFIGURE)
	.ci/lint $(BUILD) $(JOBS)

deps:
	$(call need,build test lint sanitize)

clean:
	rm -rf $(BUILD)
