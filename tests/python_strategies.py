"""Writes Python strategies from the bodies of their classes."""

import textwrap


def write_strategies(directory, class_bodies):
    """Writes a Python strategy for each name and class body, and returns their entries for a spec."""
    for name, body in class_bodies.items():
        (directory / f"{name}.py").write_text("import os, signal, time\nimport lomond\nclass Tested(lomond.Strategy):\n"
                                              + textwrap.indent(textwrap.dedent(body), "    "))
    return "".join(f'[[strategy]]\npython = "{name}.py"\n' for name in class_bodies)


def format_random_bit_strategy(path):
    """Returns a class body whose signal stands for a random bit: only the worker of `path` draws 1."""
    return f"""
        def on_start(self, context):
            context.record_signal("bit", open("/proc/self/comm").read().strip() == "lomond-{path}")
    """
