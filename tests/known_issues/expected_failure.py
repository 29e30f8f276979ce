"""Marks a test that states the correct behaviour for an open bug. journal/open-limits.md describes each bug."""

from contextlib import contextmanager

import pytest


def expect_failure(reason, strict=True):
    """Pass strict=False if the test can pass by chance while the bug is open."""
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=strict)


@contextmanager
def check_setup():
    """An assertion that fails in this context, such as the harness's check of an exit status, fails the test."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError("the set-up failed before the test reached its bug") from error
