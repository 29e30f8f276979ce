"""Writes Python strategies from the bodies of their classes."""

import textwrap


def write_strategies(directory, class_bodies):
    """Writes a Python strategy for each name and class body, and returns their entries for a spec."""
    for name, body in class_bodies.items():
        (directory / f"{name}.py").write_text("import os, signal, time\nimport lomond\nclass Tested(lomond.Strategy):\n"
                                              + textwrap.indent(textwrap.dedent(body), "    "))
    return "".join(f'[[strategy]]\npython = "{name}.py"\n' for name in class_bodies)
