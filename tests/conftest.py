import ports
import pytest


@pytest.fixture(autouse=True)
def _ports_of_a_test():
    with ports.released_afterwards():
        yield


@pytest.fixture(autouse=True, scope="module")
def _ports_of_a_module():
    """A module's fixtures are set up before each test's own, so their ports outlast the test."""
    with ports.released_afterwards():
        yield
