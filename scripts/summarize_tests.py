"""Prints one summary line for the JUnit XML files of GoogleTest and pytest."""

import argparse
import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree


def get_outcome(test_case: ElementTree.Element) -> str:
    tags = {child.tag for child in test_case}
    if tags & {"failure", "error"}:
        return "failed"
    return "skipped" if "skipped" in tags or test_case.get("status") == "notrun" else "passed"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result_directory", type=Path)
    parser.add_argument("--exit-status", type=int, required=True, help="exit status of the test stages")
    arguments = parser.parse_args()
    counts = Counter(
        get_outcome(test_case)
        for path in arguments.result_directory.rglob("*.xml")
        for test_case in ElementTree.parse(path).iter("testcase")
    )
    # A build error, a lint finding or a crashed test program leaves no XML file.
    if arguments.exit_status != 0:
        counts["failed"] = max(counts["failed"], 1)
    print(f"===== {counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped =====")
    return 1 if counts["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
