"""The files that strategies take to the machines of a cluster, and those that they write there."""

import shutil

from harness import generate_tape, run_program, run_spec, write_spec
from python_strategies import write_strategies
from test_remote_runs import MACHINES

WRITER = """
    def on_stop(self, context):
        os.makedirs("out/a b")
        open("out/a b/trades.csv", "w").write("".join(f"{index}\\\\n" for index in range(400_000)))
        open("empty", "w").close()
        os.symlink("/etc/passwd", "link")
"""


def test_replicas_are_deleted_only_after_the_outputs_are_copied(tmp_path, network):
    network.start_machines(4, MACHINES)
    text = '[cluster]\nfailure_timeout = "4s"\n' + write_strategies(tmp_path, {"writer": WRITER})
    run = run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 1000, 1), text, "--cluster", network.cluster_file)
    work_directory = next(tmp_path.glob("data4/run-*/work"))
    expected_content = (next(work_directory.glob("live/writer/out/*")) / "trades.csv").read_bytes()
    network.power_off_machine(4)
    result = run_program("collect", run, "--delete-replicas", expected_status=3)
    assert "nothing was deleted" in result.stderr and len(list(tmp_path.glob("data*/run-*"))) == 4
    network.start_machine(4)
    run_program("collect", run, "--delete-replicas")
    assert not list(tmp_path.glob("data*/run-*")) and len(expected_content) > 2 << 20
    for path in ("sim", "live", "replay"):
        directory = run / "work" / path / "writer@machine4"
        assert (directory / "out/a b/trades.csv").read_bytes() == expected_content
        assert sorted(entry.name for entry in directory.iterdir()) == ["empty", "out"]
    run_program("runs", tmp_path, "--delete-older-than", 0)
    assert not run.exists()


def write_large_builds(directory, sizes_mib):
    text = ""
    for size in sizes_mib:
        with (directory / f"model{size}").open("wb") as file:
            file.truncate(size << 20)
        text += write_strategies(directory, {f"idle{size}": "pass"}) + f'files = ["model{size}"]\n'
    return write_spec(directory, generate_tape(directory / "day.itch", 1000, 1), text)


def test_builds_that_exceed_a_frame_are_refused(tmp_path, network):
    network.start_machines(4, MACHINES)
    spec, run = write_large_builds(tmp_path, [256, 257])
    result = run_program("run", spec, "--output", run, "--cluster", network.cluster_file, expected_status=2)
    assert "exceed the 512 MiB that a cluster accepts; the build of 'idle257' has 257 MiB" in result.stderr
    assert not run.exists()


def test_build_of_256_mib_runs(tmp_path, network):
    network.start_machines(4, MACHINES)
    spec, run = write_large_builds(tmp_path, [256])
    assert b"1 identical" in run_program("run", spec, "--output", run, "--cluster", network.cluster_file).stdout
    shutil.rmtree(run)


def test_file_of_several_builds_counts_once(tmp_path, network):
    network.start_machines(4, MACHINES)
    with (tmp_path / "model").open("wb") as file:
        file.truncate(103 << 20)
    text = ""
    for index in range(5):
        text += write_strategies(tmp_path, {f"idle{index}": f"index = {index}"}) + 'files = ["model"]\n'
    spec, run = write_spec(tmp_path, generate_tape(tmp_path / "day.itch", 1000, 1), text)
    assert b"5 identical" in run_program("run", spec, "--output", run, "--cluster", network.cluster_file).stdout
    assert sum(path.stat().st_size for path in (run / "builds").iterdir()) > 512 << 20
    shutil.rmtree(run)
