"""Planted bugs are in the test build only."""

import re

from harness import PROGRAM, PROGRAM_WITH_BUGS, ROOT

CALL_PATTERN = re.compile(r'is_bug_planted\("(\w+)"\)')


def read_sources(pattern):
    return {path: path.read_text() for path in (ROOT / "src").rglob(pattern) if path.name != "planted_bug.h"}


def find_string_constants(program, names):
    content = program.read_bytes()
    return {name for name in names if name.encode() + b"\0" in content}


def test_only_the_test_program_contains_the_bugs():
    names = {name for text in read_sources("*.cpp").values() for name in CALL_PATTERN.findall(text)}
    assert "acknowledge_before_flush" in names
    names.add("LOMOND_PLANTED_BUG")
    assert find_string_constants(PROGRAM_WITH_BUGS, names) == names
    assert find_string_constants(PROGRAM, names) == set()
    assert b"is_bug_planted" in PROGRAM_WITH_BUGS.read_bytes()
    assert b"is_bug_planted" not in PROGRAM.read_bytes()


def test_each_bug_is_a_constant_condition():
    """The compiler cannot remove a branch on a member, and the test build does not recompile the users of a header."""
    assert [path for path, text in read_sources("*.h").items() if CALL_PATTERN.search(text)] == []
    member_pattern = re.compile(r"\w_(\(|\{| =\s+)!?is_bug_planted")
    assert [path for path, text in read_sources("*.cpp").items() if member_pattern.search(text)] == []
