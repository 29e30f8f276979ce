"""A run of Python strategies that block at a given fill until the test releases them."""

import signal
import time

from harness import finish_program, generate_tape, read_status, start_program, wait_until, write_spec
from python_strategies import write_strategies

TRADER = """
    fill_count = 0
    def write_marker(self, event):
        path = open("/proc/self/comm").read().strip().removeprefix("lomond-")
        open(f"{directory}/{name}-{{path}}-{{event}}", "w").close()
    def on_trade(self, context, event):
        if not context.get_open_orders(event.instrument_id):
            context.submit_order(event.instrument_id, lomond.Side.BUY, event.ask_price + 10_000, 1)
    def on_order_filled(self, context, event):
        self.fill_count += 1
        if self.fill_count == {held_fill_number}:
            self.write_marker("held")
            while not os.path.exists("{directory}/released"):
                time.sleep(0.05)
    def on_stop(self, context):
        self.write_marker("stopped")
"""


def is_met_within(timeout_seconds, condition, start_marker=None):
    """timeout_seconds counts from the last write to the file start_marker, or else from now."""
    deadline = (start_marker.stat().st_mtime if start_marker else time.time()) + timeout_seconds
    wait_until(lambda: condition() or time.time() > deadline)
    return bool(condition())


class HeldRun:
    def __init__(self, directory):
        self.directory = directory
        self.marker_directory = directory / "markers"
        self.marker_directory.mkdir()
        self.tape = generate_tape(directory / "day.itch", 5000, 1)
        self.launcher = None

    def write_trader(self, name="trader", held_fill_number=10):
        """Returns the strategy's entry for a spec."""
        return write_strategies(self.directory, {
            name: TRADER.format(directory=self.marker_directory, name=name, held_fill_number=held_fill_number)})

    def start_launcher(self, spec_text, *arguments, **options):
        """spec_text continues the table [cluster]."""
        spec, self.output_directory = write_spec(
            self.directory, self.tape, f'[cluster]\nslice_messages = 50\ncallback_timeout = "1h"\n{spec_text}')
        self.launcher = start_program("run", spec, "--output", self.output_directory, *arguments, **options)

    def has_exited(self):
        return self.launcher.poll() is not None

    def get_marker(self, event, name="trader", path="live"):
        return self.marker_directory / f"{name}-{path}-{event}"

    def has_marker(self, *arguments):
        return self.get_marker(*arguments).exists()

    def wait_while_running(self, condition):
        wait_until(lambda: self.has_exited() or condition())
        assert not self.has_exited(), finish_program(self.launcher, None).stderr

    def wait_for_hold(self, name="trader"):
        self.wait_while_running(lambda: all(self.has_marker("held", name, path) for path in ("sim", "live")))

    def wait_for_nodes(self, role):
        """Returns the role's nodes by name, once all of them are running."""
        nodes = {}

        def are_running():
            status = read_status(self.output_directory)
            if status and status["state"] == "running":
                nodes.update((node["name"], node) for node in status["nodes"] if node["role"] == role)
            return {node["state"] for node in nodes.values()} == {"running"}

        self.wait_while_running(are_running)
        assert all(node["pid"] > 0 for node in nodes.values())
        return nodes

    def release_strategies(self):
        (self.marker_directory / "released").touch()

    def stop_run(self):
        """Also removes the markers, so that later ones are those of the resumed run."""
        self.launcher.send_signal(signal.SIGTERM)
        finish_program(self.launcher, 3)
        for path in self.marker_directory.iterdir():
            path.unlink()

    def close(self):
        if self.launcher:
            self.launcher.kill()
            self.launcher.wait()
