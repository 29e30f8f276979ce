"""The files in deploy/, monitoring, and the limits and name resolution of the machine."""

import json
import os
import re
import subprocess
from contextlib import closing, suppress
from http.client import HTTPConnection

import pytest
from harness import (BUILD_DIRECTORY, ROOT, TIMEOUT_SECONDS, finish_program, generate_tape, get_plugin_path,
                     read_verdicts, run_program, run_spec, start_program, wait_for_progress, wait_until, write_spec)

TWAP = '[[strategy]]\ntype = "twap"\n'
JOB_SCRIPT = ROOT / "deploy/night.sbatch"

# Runs the step's command once for each of three nodes on this machine.
SRUN_STUB = """#!/bin/bash
while [[ $1 == --* ]]; do shift; done
trap 'kill $(jobs -p)' TERM
for number in 1 2 3; do SLURMD_NODENAME=node$number "$@" & done
wait
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 10_000, 4)


def write_cluster_file(directory, machines):
    (directory / "secret").write_text("0123456789abcdef")
    (directory / "cluster.toml").write_text(f'secret_file = "secret"\nfeed = "unicast"\n[[machine]]\n{machines}')
    return directory / "cluster.toml"


def query_prometheus(metric):
    """Returns the labels and the value of each series, or nothing until the server has started."""
    with suppress(ConnectionRefusedError), closing(HTTPConnection("127.0.0.1", 9090)) as connection:
        connection.request("GET", f"/api/v1/query?query={metric}")
        if (response := connection.getresponse()).status == 200:
            return [(entry["metric"], float(entry["value"][1])) for entry in json.load(response)["data"]["result"]]
    return []


def test_prometheus_stores_every_sample(network, tape, tmp_path):
    network.start_machines(3, 'feed = "unicast"\n[[machine]]\nname = "machine[1-3]"\naddress = "192.0.2.[1-3]"')
    (tmp_path / "hold").touch()
    spec, output_directory = write_spec(tmp_path, tape, f"""
cluster = {{ slice_messages = 500, callback_timeout = "10min" }}
[[strategy]]
library = "{get_plugin_path("failing_strategy")}"
parameters.hold_file = "{tmp_path}/hold"
""")
    launcher = start_program("run", spec, "--output", output_directory, "--cluster", network.cluster_file)
    wait_for_progress(output_directory, 0.2)
    targets = [f"192.0.2.{number}:7401" for number in network.agents]
    (tmp_path / "prometheus.yml").write_text(json.dumps({"scrape_configs": [
        {"job_name": "lomond", "scrape_interval": "2s", "static_configs": [{"targets": targets}]}]}))
    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=samples",
               "--web.listen-address=127.0.0.1:9090"]
    with subprocess.Popen(command, cwd=tmp_path) as server:
        try:
            wait_until(lambda: sum(value for _, value in query_prometheus("up")) == len(targets))
            series = {metric: query_prometheus(metric) for metric in ("lomond_cpu_ms", "lomond_peak_memory_kib")}
        finally:
            server.kill()
    for target in targets:
        with closing(HTTPConnection(target)) as connection:
            connection.request("GET", "/metrics")
            series_names = [line.split()[0] for line in connection.getresponse()]
        assert len(series_names) == len(set(series_names))
    (tmp_path / "hold").unlink()
    finish_program(launcher)
    for samples in series.values():
        host_values = [value for labels, value in samples if labels["stage"].endswith("_host")]
        assert len(host_values) == 3 and all(host_values), samples


def test_installed_systemd_unit_starts_the_installed_program(tmp_path):
    subprocess.run(["cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path], check=True)
    unit = tmp_path / "lib/systemd/system/lomond-node.service"
    assert f"\nExecStart={tmp_path}/bin/lomond node " in unit.read_text() and "\nOOMPolicy=continue" in unit.read_text()
    command = ["systemd-analyze", "verify", "--recursive-errors=no", unit]
    assert subprocess.run(command).returncode == 0
    (tmp_path / "bin/lomond").unlink()
    assert subprocess.run(command).returncode != 0


def test_slurm_accepts_the_options_of_the_job(tmp_path, private_network):
    (tmp_path / "slurm.conf").write_text("ClusterName=test\nSlurmctldHost=localhost\nAuthType=auth/none\n")
    script = JOB_SCRIPT.read_text()
    job_options = re.findall(r"^#SBATCH (\S+)", script, re.MULTILINE)
    step_options = re.search(r"^srun((?: --\S+)+)", script, re.MULTILINE)[1].split()
    assert {"--no-kill", "--mem=0"} <= set(job_options) and "--no-kill" in step_options
    for command in (["sbatch", *job_options], ["srun", *step_options]):
        prefix = ["env", f"SLURM_CONF={tmp_path}/slurm.conf", *command]
        assert subprocess.run([*prefix, "--version"]).returncode == 0
        assert subprocess.run([*prefix, "--mem=all", "--version"]).returncode != 0


@pytest.mark.parametrize("strategy, expected_status", [("twap", 0), ("clock_reader", 1)])
def test_run_of_the_slurm_job_opens_after_its_nodes_end(tmp_path, private_network, tape, strategy, expected_status):
    (tmp_path / "srun").write_text(SRUN_STUB)
    (tmp_path / "srun").chmod(0o755)
    cluster_file = write_cluster_file(tmp_path, 'name = "node[1-3]"\naddress = "127.0.0.[1-3]"')
    spec, output_directory = write_spec(tmp_path, tape, f'[[strategy]]\ntype = "{strategy}"')
    environment = {"PATH": f"{tmp_path}:{BUILD_DIRECTORY}:{os.defpath}", "LOMOND_DATA_DIRECTORY": tmp_path / "data"}
    result = subprocess.run(["bash", JOB_SCRIPT, cluster_file, spec, output_directory], env=environment,
                            capture_output=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == expected_status, result.stderr
    assert (tmp_path / "data").stat().st_mode & 0o777 == 0o700
    run_program("diff", f"{output_directory}:sim", f"{output_directory}:live", expected_status=expected_status)


def test_slurm_job_waits_for_the_summary_of_a_stopped_run(tmp_path):
    """The stub of `lomond run` sends the script's shell the signal that Slurm sends to both."""
    for name, command in (("srun", "true"), ("lomond", 'test "$1" = run && kill $PPID; exit 3')):
        (tmp_path / name).write_text(f"#!/bin/sh\n{command}\n")
        (tmp_path / name).chmod(0o755)
    result = subprocess.run(["bash", JOB_SCRIPT, "cluster.toml", "run.toml", "run"], timeout=TIMEOUT_SECONDS,
                            env={"PATH": f"{tmp_path}:{os.defpath}"})
    assert result.returncode == 3


def test_slurm_job_repeats_the_collection_until_its_nodes_have_started(tmp_path):
    stub = f'test "$1" = run || ! mkdir {tmp_path}/first-collection || exit 3'
    for name, command in (("srun", "true"), ("lomond", stub)):
        (tmp_path / name).write_text(f"#!/bin/sh\n{command}\n")
        (tmp_path / name).chmod(0o755)
    result = subprocess.run(["bash", JOB_SCRIPT, "cluster.toml", "run.toml", "run"], timeout=TIMEOUT_SECONDS,
                            env={"PATH": f"{tmp_path}:{os.defpath}"})
    assert result.returncode == 0 and (tmp_path / "first-collection").exists()


@pytest.mark.parametrize("receiver", ["$PPID", "0"], ids=["shell", "all"])
def test_run_of_a_slurm_job_gets_one_signal(tmp_path, receiver):
    """The stub of `lomond run` signals the shell or the process group, and exits with 10 plus its signal count."""
    stub = f"""test "$1" = run || exit 3
        status=10; trap 'status=$((status + 1))' TERM; kill {receiver}
        while [ $status = 10 ]; do sleep 0.1; done; sleep 2; exit $status"""
    for name, command in (("srun", "true"), ("lomond", stub)):
        (tmp_path / name).write_text(f"#!/bin/sh\n{command}\n")
        (tmp_path / name).chmod(0o755)
    result = subprocess.run(["bash", JOB_SCRIPT, "cluster.toml", "run.toml", "run"], timeout=TIMEOUT_SECONDS,
                            env={"PATH": f"{tmp_path}:{os.defpath}"}, start_new_session=True)
    assert result.returncode == 11


def test_machine_whose_name_resolves_to_loopback_is_refused(tmp_path, private_network):
    (tmp_path / "hosts").write_text("127.0.1.1 node1\n")
    prefix = ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" /etc/hosts; exec "$@"', tmp_path / "hosts"]
    result = run_program("node", "--cluster", write_cluster_file(tmp_path, 'name = "node[1-3]"'), "--name", "node1",
                         "--data-directory", tmp_path, prefix=prefix, expected_status=2)
    assert "'node1' resolves to the loopback address 127.0.1.1" in result.stderr


@pytest.mark.parametrize("limit", [f"--as={4 << 30}", f"--fsize={1000 << 20}"])
def test_run_fits_resource_limits(tmp_path, tape, limit):
    output_directory = run_spec(tmp_path, tape, TWAP, prefix=["prlimit", limit])
    assert read_verdicts(output_directory) == {"twap": ("identical", "identical")}


def test_insufficient_file_size_limit_is_named(tmp_path, tape):
    spec, output_directory = write_spec(tmp_path, tape, TWAP)
    prefix = ["prlimit", f"--fsize={20 << 20}"]
    assert "`ulimit -f`" in run_program("run", spec, "--output", output_directory, prefix=prefix,
                                        expected_status=2).stderr
