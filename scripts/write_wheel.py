"""Writes the wheel for the interpreter that runs this script: write_wheel.py VERSION PROGRAM PLUGIN DIRECTORY."""

import base64
import hashlib
import sys
import zipfile
from pathlib import Path

PYTHON_DIRECTORY = Path(__file__).resolve().parents[1] / "python"


def format_record_line(name: str, content: bytes) -> str:
    digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).rstrip(b"=").decode()
    return f"{name},sha256={digest},{len(content)}\n"


def write_wheel(version: str, program_path: str, plugin_path: str, output_directory: str) -> Path:
    python_tag = f"cp{sys.version_info.major}{sys.version_info.minor}"
    tag = f"{python_tag}-{python_tag}-linux_x86_64"
    program_name, metadata_directory = f"lomond-{version}.data/scripts/lomond", f"lomond-{version}.dist-info"
    files = {
        "lomond/__init__.so": Path(plugin_path).read_bytes(),
        "lomond/__init__.pyi": (PYTHON_DIRECTORY / "lomond.pyi").read_bytes(),
        "lomond/py.typed": b"",
        "lomond/runs.py": (PYTHON_DIRECTORY / "wheel/runs.py").read_bytes(),
        program_name: Path(program_path).read_bytes(),
        f"{metadata_directory}/METADATA": f"Metadata-Version: 2.1\nName: lomond\nVersion: {version}\n"
                                          "Summary: Exchange simulator and parity harness\n".encode(),
        f"{metadata_directory}/WHEEL": "Wheel-Version: 1.0\nGenerator: lomond\nRoot-Is-Purelib: false\n"
                                       f"Tag: {tag}\n".encode(),
    }
    record_name = f"{metadata_directory}/RECORD"
    files[record_name] = ("".join(map(format_record_line, files, files.values())) + f"{record_name},,\n").encode()
    path = Path(output_directory, f"lomond-{version}-{tag}.whl")
    with zipfile.ZipFile(path, "w") as wheel:
        for name, content in files.items():
            entry = zipfile.ZipInfo(name)
            entry.external_attr = (0o100755 if name == program_name else 0o100644) << 16
            wheel.writestr(entry, content, zipfile.ZIP_DEFLATED)
    return path


if __name__ == "__main__":
    print(write_wheel(*sys.argv[1:]))
