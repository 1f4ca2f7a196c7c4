"""Makes images from this machine's files, and loads them into the nodes of `with-cluster`."""

import hashlib
import io
import json
import os
import re
import shutil
import subprocess
import sys
import sysconfig
import tarfile
from collections.abc import Mapping
from functools import cache
from pathlib import Path

PYTHON = Path(sys.executable).resolve()
AUTHORITIES = "/etc/ssl/certs/ca-certificates.crt"


def archive(files: Mapping[str, Path | bytes]) -> bytes:
    def keep(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
        entry.mode = 0o755
        return None if re.search(r"/(site-packages|test)$|\.a$|\.opt-.\.pyc$", entry.name) else entry

    written = io.BytesIO()
    with tarfile.open(fileobj=written, mode="w", dereference=True) as tar:
        for name, content in files.items():
            if isinstance(content, Path):
                tar.add(content, name, filter=keep)
            else:
                entry = tarfile.TarInfo(name)
                entry.size, entry.mode = len(content), 0o755
                tar.addfile(entry, io.BytesIO(content))
    return written.getvalue()


def load(tag: str, layers: list[bytes], **config: object) -> None:
    named = {hashlib.sha256(layer).hexdigest(): layer for layer in layers}
    rootfs = {"type": "layers", "diff_ids": [f"sha256:{digest}" for digest in named]}
    documents = {
        "config.json": {"architecture": "amd64", "os": "linux", "config": config, "rootfs": rootfs},
        "manifest.json": [{"Config": "config.json", "RepoTags": [tag], "Layers": list(named)}],
    }
    image = archive(named | {name: json.dumps(document).encode() for name, document in documents.items()})
    for socket in Path(os.environ["KUBE_DIR"]).glob("node-*/containerd.sock"):
        command = ["ctr", f"--address={socket}", "--namespace=k8s.io", "images", "import", "-"]
        subprocess.run(command, input=image, stdout=subprocess.DEVNULL, check=True)


def load_pause() -> None:
    """The image that holds each pod's namespaces."""
    pause = Path(os.environ["KUBE_DIR"], "pause")
    source = b"int pause(void); int main(void) { for (;;) pause(); }"
    subprocess.run(["gcc", "-static", "-x", "c", "-o", pause, "-"], input=source, check=True)
    load("pause:1", [archive({"pause": pause})], Entrypoint=["/pause"])


@cache
def python_layer() -> bytes:
    """This Python, the wheel that is installed in it, and the libraries that they load."""
    standard, packages = Path(sysconfig.get_path("stdlib")), Path(sysconfig.get_path("platlib"))
    programs = {f"bin/{name}": Path(shutil.which(name) or name) for name in ["tarn", "tini"]}
    installed = [path for name in ["tarn*", "msgspec*"] for path in packages.glob(name)]
    extensions = [path for folder in [standard / "lib-dynload", *installed] for path in folder.glob("*.so")]
    binaries = [PYTHON, *programs.values(), *extensions]
    linked = subprocess.run(["ldd", *binaries], capture_output=True, text=True, check=True).stdout
    libraries = set(re.findall(r"(/\S+) \(0x", linked))
    files = {
        path: Path(path) for path in [str(PYTHON), AUTHORITIES, str(standard), *libraries] if str(packages) not in path
    }
    files |= {f"packages/{path.name}": path for path in installed}
    return archive(files | programs)


def load_python_job(tag: str, source: str) -> None:
    """An image that runs as one from the Dockerfile of `tarn new --python` does."""
    load(
        tag,
        [python_layer(), archive({"job/job.py": source.encode()})],
        Entrypoint=["tini", "--", str(PYTHON), "/job/job.py"],
        User="10001:10001",
        WorkingDir="/job",
        Env=["PATH=/bin", "PYTHONPATH=/packages"],
    )
