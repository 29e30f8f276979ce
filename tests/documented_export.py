"""Runs the manual's pandas code."""

import re

from harness import ROOT


def read_export_as_documented(path):
    manual = {}
    page = (ROOT / "docs/reference/verdicts.md").read_text()
    exec(re.search(r"```python\n(import json\nimport pandas\n.*?)```", page, re.S)[1], manual)
    return manual["read_export"](path)
