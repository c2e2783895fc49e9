"""Builds the wheel: `pip wheel --no-deps ./python`. That needs Go and a C compiler, and downloads no Python package."""

import base64
import hashlib
import os
import subprocess
import sysconfig
import tempfile
import tomllib
import zipfile
from pathlib import Path

HERE = Path(__file__).resolve().parent


def build_wheel(wheel_directory: str, config_settings: object = None, metadata_directory: object = None) -> str:
    project = tomllib.loads((HERE / "pyproject.toml").read_text())["project"]
    name = f"{project['name']}-{project['version']}"
    # The library is loaded with ctypes, so it suits any Python on its platform.
    tag = "py3-none-" + sysconfig.get_platform().replace("-", "_").replace(".", "_")
    metadata = [
        "Metadata-Version: 2.1",
        f"Name: {project['name']}",
        f"Version: {project['version']}",
        f"Summary: {project['description']}",
        f"Requires-Python: {project['requires-python']}",
        *(f"Requires-Dist: {each}" for each in project["dependencies"]),
    ]
    files = {f"meterline/{path.name}": path.read_bytes() for path in sorted((HERE / "meterline").glob("*.py"))}
    files["meterline/py.typed"] = b""
    files["meterline/libmeterline.so"] = _build_library()
    files[f"{name}.dist-info/LICENSE"] = (HERE.parent / "LICENSE").read_bytes()
    files[f"{name}.dist-info/METADATA"] = _lines(metadata)
    files[f"{name}.dist-info/WHEEL"] = _lines(["Wheel-Version: 1.0", "Generator: meterline", "Root-Is-Purelib: false", f"Tag: {tag}"])
    record = f"{name}.dist-info/RECORD"
    files[record] = _lines([*(f"{path},sha256={_digest(data)},{len(data)}" for path, data in files.items()), f"{record},,"])

    wheel = f"{name}-{tag}.whl"
    with zipfile.ZipFile(Path(wheel_directory, wheel), "w") as archive:
        for path, data in files.items():
            entry = zipfile.ZipInfo(path)
            entry.external_attr = 0o100644 << 16
            archive.writestr(entry, data, zipfile.ZIP_DEFLATED)
    return wheel


def _build_library() -> bytes:
    with tempfile.TemporaryDirectory() as folder:
        library = Path(folder, "libmeterline.so")
        command = ["go", "build", "-buildmode=c-shared", "-ldflags=-s -w", "-o", str(library), "./cmd/libmeterline"]
        subprocess.run(command, cwd=HERE.parent, env={**os.environ, "CGO_ENABLED": "1"}, check=True)
        return library.read_bytes()


def _digest(data: bytes) -> str:
    return base64.urlsafe_b64encode(hashlib.sha256(data).digest()).rstrip(b"=").decode()


def _lines(lines: list[str]) -> bytes:
    return "".join(line + "\n" for line in lines).encode()
