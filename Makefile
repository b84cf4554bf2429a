# make             builds Keyspan and the imaging example into build/bin
# make demo        runs the imaging job on 8 local nodes and on the bare kernel, and compares the images
# make deb         builds the Debian package, in build/
# make install     installs under PREFIX (/usr/local), with settings in /etc/keyspan
# make everything  also builds the tests and benchmarks
# make test        runs the tests (TESTS=REGEX picks some)
# make sanitize    runs tests and fuzzers under ASan, UBSan and TSan (make fuzz: the part that CI runs)
# make lint        checks format, clang-tidy, Python types and shell scripts
# make deps        installs the Debian packages for all of these; each target installs its own when it must

BUILD ?= build
PREFIX ?= /usr/local
CORES := $(shell nproc)

# A compiler may take 1 GB.
JOBS ?= $(shell awk '/^MemAvailable/ { n = int($$2 / 1000000); print (n < 1 ? 1 : n < $(CORES) ? n : $(CORES)) }' /proc/meminfo)

LINT_DEPS := packaging/deps/lint.txt
TEST_DEPS := $(wildcard packaging/deps/test*.txt packaging/deps/bench*.txt)
USER_DEPS := $(filter-out $(LINT_DEPS) $(TEST_DEPS),$(wildcard packaging/deps/*.txt))
INSTALL_DEPS := packaging/install-deps
PROGRAMS := keyspan keyspand keyspan_shim imaging

export KEYSPAN_BUILD := $(abspath $(BUILD))
CONFIGURE := cmake -S . -B $(BUILD) -G Ninja --log-level=WARNING $(CMAKE_OPTIONS)

.PHONY: programs demo deb install everything test sanitize fuzz lint deps clean
.NOTPARALLEL:

programs:
	@$(INSTALL_DEPS) $(USER_DEPS)
	$(CONFIGURE)
	cmake --build $(BUILD) -j $(JOBS) --target $(PROGRAMS)

demo: programs
	tools/demo

deb: programs
	@$(INSTALL_DEPS) packaging/deps/test-deb.txt
	cd $(BUILD) && cpack

install: programs
	cmake --install $(BUILD) --prefix $(PREFIX)

everything:
	@$(INSTALL_DEPS) $(USER_DEPS) $(TEST_DEPS)
	$(CONFIGURE)
	cmake --build $(BUILD) -j $(JOBS)

# Most tests run several nodes, so each is given two cores.
test: everything
	ctest --test-dir $(BUILD) -j $$(( ($(CORES) + 1) / 2 )) --output-on-failure --no-tests=error $(if $(TESTS),-R '$(TESTS)')

sanitize:
	tools/sanitize address
	tools/sanitize thread

fuzz:
	tools/sanitize address quick

lint:
	@$(INSTALL_DEPS) $(USER_DEPS) $(TEST_DEPS) $(LINT_DEPS)
	$(CONFIGURE)
	.ci/lint $(BUILD) $(JOBS)

deps:
	$(INSTALL_DEPS) $(USER_DEPS) $(TEST_DEPS) $(LINT_DEPS)

clean:
	rm -rf $(BUILD)
