"""Dependencies between the directories of src/ point one way."""

import re
from collections import defaultdict
from graphlib import CycleError, TopologicalSorter

from harness import ROOT


def find_include_cycle(source_directory):
    """Returns the directories of one cycle, or an empty set."""
    dependencies = defaultdict(set)
    for path in [*source_directory.rglob("*.h"), *source_directory.rglob("*.cpp")]:
        directory = str(path.parent.relative_to(source_directory))
        dependencies[directory] |= set(re.findall(r'#include "(.+)/[^/"]+"', path.read_text())) - {directory}
    try:
        TopologicalSorter(dependencies).prepare()
    except CycleError as error:
        return set(error.args[1])
    return set()


def test_directories_have_no_include_cycle():
    assert find_include_cycle(ROOT / "src") == set()


def test_cycle_through_a_subdirectory_is_found(tmp_path):
    for directory, included_directory in {"a": "b/c", "b/c": "d", "d": "a", "e": "a"}.items():
        (tmp_path / directory).mkdir(parents=True)
        (tmp_path / directory / "file.h").write_text(f'#include "{included_directory}/file.h"\n')
    assert find_include_cycle(tmp_path) == {"a", "b/c", "d"}
