PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
INSTALLED := $(VENV)/.installed
INTEGRATION_INSTALLED := $(VENV)/.integration-installed
# Every environment of this checkout shares the kernels' cache.
COMPILED := build/.compiled
KERNEL_PACKAGES := $(addprefix src/roundledger/,training ledger planning)
PIP_INSTALL := $(BIN)/pip install --quiet --no-compile --constraint requirements.lock
# pip would compile on one core. It too ignores the files that are not valid Python.
COMPILE_PACKAGES := $(BIN)/python -m compileall -qq -j 0 $(VENV)/lib || true
PRINT_WORKER_COUNT := from roundledger.network import runtime; print(runtime.count_usable_cores() + 1)

.PHONY: install install-integration demo test test-full test-integration lint

install: $(INSTALLED) $(COMPILED)

$(INSTALLED): pyproject.toml requirements.lock
	$(PYTHON) -m venv $(VENV)
	$(PIP_INSTALL) --editable '.[dev]'
	$(COMPILE_PACKAGES)
	touch $@

# Numba never removes the cached kernels of earlier versions of the source.
$(COMPILED): requirements.lock $(shell find $(KERNEL_PACKAGES) -name '*.py') | $(INSTALLED)
	find $(KERNEL_PACKAGES) -name '*.nb[ci]' -delete
	$(BIN)/python -m roundledger.server.warmup
	mkdir -p $(@D) && touch $@

demo: install
	$(BIN)/roundledger demo

# xdist's own count ignores the affinity mask. One more worker uses the time that others wait.
# Without work stealing, one worker runs the simulator's tests alone at the end.
test: install
	$(BIN)/pytest --numprocesses $$($(BIN)/python -c '$(PRINT_WORKER_COUNT)') \
		--dist worksteal --ignore tests/integration

# The tests on real processes, with 600 hosts. They need about 10 GB in the temporary directory.
test-full: install
	ROUNDLEDGER_FULL_SIZE=1 $(BIN)/pytest --timeout 3600 -o tmp_path_retention_policy=failed tests/cluster

$(INTEGRATION_INSTALLED): $(INSTALLED)
	$(PIP_INSTALL) --editable '.[integration]'
	$(COMPILE_PACKAGES)
	touch $@

install-integration: install $(INTEGRATION_INSTALLED)

# Most of these tests wait for real processes. More than 24 at once only slow the longest ones.
test-integration: install-integration
	$(BIN)/pytest --numprocesses $$($(BIN)/python -c '$(PRINT_WORKER_COUNT)') --maxprocesses 24 \
		--dist worksteal tests/integration

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
