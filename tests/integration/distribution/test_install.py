"""The packages, used outside the checkout."""

import os
import re
import subprocess

import pytest
from harness import BUILD_DIRECTORY, ROOT, TIMEOUT_SECONDS, export_rows, read_summary, read_verdicts, run_program

EXPECTED = ("environment", "identical")


def run_command(*arguments, **options):
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def list_files(directory):
    return sorted(path.relative_to(directory) for path in directory.rglob("*"))


@pytest.fixture(scope="module")
def package_directory(tmp_path_factory):
    """Holds both packages, and the DEB's content in usr/."""
    directory = tmp_path_factory.mktemp("packages")
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", cwd=directory)
    run_command("dpkg-deb", "--extract", *directory.glob("*.deb"), directory)
    return directory


def test_packages_and_direct_installation_have_the_same_files(tmp_path, package_directory):
    run_command("tar", "-xf", *package_directory.glob("*.tar.gz"), "-C", tmp_path)
    (archive_prefix,) = tmp_path.iterdir()
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path / "prefix")
    assert list_files(archive_prefix) == list_files(package_directory / "usr") == list_files(tmp_path / "prefix")
    assert "=/usr/bin/lomond " in (package_directory / "usr/lib/systemd/system/lomond-node.service").read_text()
    assert run_command(archive_prefix / "bin/lomond", "--version").startswith("lomond ")


def test_tutorial_works_with_the_installed_package(tmp_path, package_directory):
    tutorial = (ROOT / "docs/strategies.md").read_text().split("## Tutorial")[1].split("\n## ")[0]
    script = "".join(re.findall(r"```sh\n(.*?)```", tutorial, re.DOTALL))
    environment = {**os.environ, "PATH": f"{package_directory}/usr/bin:{os.environ['PATH']}"}
    output = run_command("bash", "-ec", script, cwd=tmp_path, env=environment)

    project = tmp_path / "my-strategy"
    assert re.findall(r"^exit status (\d+)$", output, re.MULTILINE) == ["1", "1", "1"]
    assert f"lomond_DIR:PATH={package_directory}/usr/" in (project / "build/CMakeCache.txt").read_text()
    for name in "results", "fixed":
        assert read_verdicts(project / name) == {"cpp-quoter": EXPECTED, "python-quoter": EXPECTED}
    assert read_verdicts(project / "defective") == {"cpp-quoter": EXPECTED, "python-quoter": ("strategy", "strategy")}
    assert [{breach["key"] for breach in strategy["limit_breaches"]}
            for strategy in read_summary(project / "racing")["strategies"]] == [set(), {"check_position"}]
    for strategy in "cpp-quoter", "python-quoter":
        assert any(row["type"] == "filled" for row in export_rows(project / "results", "live", "reports", strategy))


def test_project_builds_without_an_installation_and_is_never_overwritten(tmp_path):
    run_program("init", tmp_path)
    run_command("bash", "-c", "cmake -S . -B build && cmake --build build", cwd=tmp_path)
    assert (tmp_path / "build/libquoter.so").exists()
    (tmp_path / "quoter.py").write_text("edited")
    assert "already exists" in run_program("init", tmp_path, expected_status=2).stderr
    assert (tmp_path / "quoter.py").read_text() == "edited"
